"""Compiles the native module when it is first needed. `python -m swarm.build` does only that."""

import hashlib
import importlib.util
import os
import shlex
import subprocess
import sys
import sysconfig
from contextlib import suppress
from pathlib import Path
from types import ModuleType

import hushgrid.proof
from hushgrid.system.errors import BadInput

_SOURCES = Path(__file__).with_name("native")
_PROOFS_SOURCES = Path(hushgrid.proof.__file__).with_name("native")
_FLAGS = "-O3", "-march=native", "-ffp-contract=off", "-fno-math-errno", "-shared", "-fPIC"
_BUILT = Path(__file__).with_name("build")


def built() -> Path:
    """Returns the module's file, which is named by its sources and this processor. Raises `BadInput`."""
    sources = sorted([*_SOURCES.glob("*.[ch]"), *_PROOFS_SOURCES.glob("*.h")])
    digest = hashlib.sha256(b"".join([*map(Path.read_bytes, sources), _processor()])).hexdigest()[:16]
    path = _BUILT / f"{digest}{sysconfig.get_config_var('EXT_SUFFIX')}"
    if not path.exists():
        _compile(path)
    return path


def load() -> ModuleType:
    spec = importlib.util.spec_from_file_location("_native", built())
    assert spec
    return importlib.util.module_from_spec(spec)


def _processor() -> bytes:
    """Returns the instructions that it has."""
    with suppress(OSError), Path("/proc/cpuinfo").open("rb") as lines:
        return next((line for line in lines if line.startswith((b"flags", b"Features"))), b"")
    return b""


def _compile(path: Path) -> None:
    draft = path.with_suffix(f".{os.getpid()}")
    command = [*shlex.split(os.environ.get("CC", "cc")), *_FLAGS, "-o", str(draft)]
    command += [f"-I{sysconfig.get_path('include')}", f"-I{_PROOFS_SOURCES}", str(_SOURCES / "module.c")]
    try:
        path.parent.mkdir(exist_ok=True)
        subprocess.run([*command, "-lcrypto", "-lm"], capture_output=True, text=True, check=True)
    except (OSError, subprocess.CalledProcessError) as error:
        raise BadInput(
            "the swarm can't be built. It needs Linux, a C compiler, and the headers of Python and OpenSSL "
            f"(Debian: gcc python3-dev libssl-dev):\n{getattr(error, 'stderr', error)}"
        ) from error
    draft.replace(path)


if __name__ == "__main__":
    try:
        print(built())
    except BadInput as failure:
        sys.exit(str(failure))
