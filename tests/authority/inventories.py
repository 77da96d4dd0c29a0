"""Writes inventories, and reads the folders and units that come of them."""

from pathlib import Path

import tomli_w

from tests.authority.enrolled import hushgrid

UNITS = Path(__file__).parents[2] / "deploy/systemd"
SITES = "abc"


def group(addresses: str, roles: str, site: str = "main", cores: int = 8, memory_gb: int = 32) -> dict:
    sizes = {"cores": cores, "memory_gb": memory_gb}
    return {"addresses": addresses.split(), "roles": roles.split(), "site": site, **sizes}


def written(tmp_path: Path, homes: int, machines: list[dict]) -> Path:
    (tmp_path / "fleet.toml").write_text(tomli_w.dumps({"homes": homes, "machines": machines}))
    return tmp_path / "fleet.toml"


def init(tmp_path: Path, homes: int, machines: list[dict], *more: object) -> tuple[int, str]:
    return hushgrid(
        "init", tmp_path / "grid", "--island", "--inventory", written(tmp_path, homes, machines), *more
    )


def units_of(grid: Path) -> dict[str, list[str]]:
    return {path.parent.name: path.read_text().split() for path in grid.glob("machines/*/units")}


def setting(unit: str, key: str) -> str:
    template, _, instance = unit.partition("@")
    lines = (UNITS / f"{template}@.service").read_text().replace("%i", instance).splitlines()
    return next(line.removeprefix(f"{key}=") for line in lines if line.startswith(f"{key}="))


def folder_of(unit: str) -> str:
    return setting(unit, "WorkingDirectory").removeprefix("/var/lib/hushgrid/")
