"""Releases that are built for tests and benchmarks, and a web server for them."""

import base64
import contextlib
import hashlib
import http.server
import sysconfig
import threading
import zipfile
from functools import partial
from pathlib import Path

import hushgrid
from hushgrid.fleet.fleet import PROTOCOL

NEXT_RELEASE, NEXT_PROTOCOL = "99.0.0", PROTOCOL + 1

CLAIMS_THE_NEXT_PASS = {"hushgrid/protocol/releases.py": "SPOKEN = (PROTOCOL, PROTOCOL + 1)"}
NEXT_PASS = CLAIMS_THE_NEXT_PASS | {
    "hushgrid/protocol/pass_context.py": """
import dataclasses as _dataclasses
from hushgrid.fleet.fleet import PROTOCOL as _BEFORE

def of_a_plan(*given, _as_before=of_a_plan):
    context = _as_before(*given)
    announce, cell = (next(each for each in given if isinstance(each, kind)) for kind in (Announce, Fleet))
    if cell.protocols.at(announce.interval) == _BEFORE:
        return context
    return _dataclasses.replace(context, preparation=b"the next pass" + context.preparation)
"""
}
"""It speaks both passes. In the new one every mask and every proof differs, so no node of this release can
cancel its masks or check its proofs."""


def write_wheel(folder, name, version, files, tag="py3-none-any"):
    info = f"{name}-{version}.dist-info"
    files = {path: data if isinstance(data, bytes) else data.encode() for path, data in files.items()}
    files[f"{info}/METADATA"] = f"Metadata-Version: 2.1\nName: {name}\nVersion: {version}\n".encode()
    files[f"{info}/WHEEL"] = f"Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: {tag}\n".encode()
    record = [f"{path},sha256={_digest(data)},{len(data)}" for path, data in files.items()]
    files[f"{info}/RECORD"] = "\n".join([*record, f"{info}/RECORD,,\n"])
    folder.mkdir(parents=True, exist_ok=True)
    with zipfile.ZipFile(folder / f"{name}-{version}-{tag}.whl", "w") as wheel:
        for path, data in files.items():
            wheel.writestr(zipfile.ZipInfo(path), data)
    return folder


def _digest(data):
    return base64.urlsafe_b64encode(hashlib.sha256(data).digest()).decode().rstrip("=")


def build_release(folder, version, appended=NEXT_PASS):
    """Returns a folder of wheels: this source with some lines appended to its files, and its libraries.

    To spare 100 MB a box, the second wheel only points at this environment's libraries.
    """
    source = Path(hushgrid.__file__).parents[1]
    packages = (source / name for name in ("hushgrid", "hushgrid_etcd", "hushgrid_testbed"))
    paths = (path for each in packages for path in each.rglob("*") if "__pycache__" not in path.parts)
    files = {str(path.relative_to(source)): path.read_bytes() for path in paths if path.is_file()}
    for path, lines in (appended | {"hushgrid/system/release.py": f"RELEASE = {version!r}"}).items():
        files[path] += f"\n{lines}\n".encode()
    write_wheel(folder / version, "libraries", "1", {"libraries.pth": sysconfig.get_path("purelib")})
    return write_wheel(folder / version, "hushgrid", version, files)


def tiny_release(folder, version, then=""):
    """Returns a folder of two wheels, whose command line prints the version if both are whole."""
    main = f"import library; print(library.VERSION)\n{then}"
    files = {"hushgrid/__init__.py": "", "hushgrid/cli/__main__.py": main}
    write_wheel(folder / version, "library", version, {"library.py": f"VERSION = {version!r}"})
    return write_wheel(folder / version, "hushgrid", version, files)


class _Quiet(http.server.SimpleHTTPRequestHandler):
    def log_message(self, *_):
        pass


@contextlib.contextmanager
def web_server(folder):
    """Yields its address."""
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), partial(_Quiet, directory=folder)) as server:
        threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
