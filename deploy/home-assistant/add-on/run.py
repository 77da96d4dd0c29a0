"""`run.py OPTIONS FOLDER PAGE`: joins the market if this home has not, and then runs it as a box."""

import json
import os
import subprocess
import sys
from pathlib import Path

HUSHGRID = [sys.executable, "-P", "-m", "hushgrid.cli"]

options, folder, page = json.loads(Path(sys.argv[1]).read_text()), Path(sys.argv[2]), sys.argv[3]
if not all((folder / name).exists() for name in ("node.toml", "home.toml")):
    if not options.get("invitation"):
        sys.exit("Paste your board's invitation into this add-on's configuration, and start it again.")
    join = [*HUSHGRID, "join", "/dev/stdin", "--dir", str(folder), "--page", page]
    join += [f"--sunspec={device}" for device in options["sunspec"]]
    join += [f"--fuse={options['fuse']}"] if options.get("fuse") else []
    if code := subprocess.run(join, input=options["invitation"], text=True).returncode:
        sys.exit(code)
os.execv(sys.executable, [*HUSHGRID, "box", "home", str(folder / "home.toml"), "--quiet"])
