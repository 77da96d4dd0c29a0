"""`hushgrid release`: the board signs releases, and the plan by which boxes take them."""

import argparse
from collections.abc import Iterator
from pathlib import Path

from hushgrid.system.errors import BadInput
from hushgrid.system.process import locked
from hushgrid.updates.repository import PUBLIC_FOLDER, Repository

_DAYS = 30.0
_MOST_DAYS = 365
_MOST_KEYS = 32


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", type=Path, metavar="DIR", help="the board's folder of releases")
    actions = parser.add_subparsers(dest="action", required=True, metavar="ACTION")

    def signing(name: str, summary: str) -> argparse.ArgumentParser:
        action = actions.add_parser(name, help=summary, description=summary)
        action.add_argument("--days", type=float, default=_DAYS, help="until the plan expires (%(default)g)")
        if name != "init":
            about = "once for each key that is no longer in DIR/keys"
            action.add_argument("--key", type=Path, action="append", default=[], metavar="FILE", help=about)
        return action

    init = signing("init", "make the keys that sign releases")
    add = signing("add", "sign a release, which no box takes until it is in the plan")
    add.add_argument("wheels", type=Path, nargs="+", metavar="WHEELS", help="folders that `pip wheel` filled")
    plan = signing("plan", "give a release to a share of the boxes, or take it back")
    plan.add_argument("release", metavar="VERSION")
    plan.add_argument("--share", type=_share, required=True, help="such as 0.05 or 5%%; 0 takes it back")
    signing("renew", "sign the same plan again, before it expires")
    replace = signing("replace-keys", "make new keys, and end the old ones")
    for action in (init, replace):
        action.add_argument("--keys", type=int, default=1, help="how many to make (default %(default)s)")
        action.add_argument("--threshold", type=int, help="how many must sign (default: a majority)")
    actions.add_parser("show", help="show the plan")


def main(arguments: argparse.Namespace) -> int:
    if arguments.action == "show":
        print(*_described(Repository.load(arguments.folder)), sep="\n")
        return 0
    if not 0 < arguments.days <= _MOST_DAYS:
        raise BadInput(f"a plan can last up to {_MOST_DAYS} days, not {arguments.days:g}")
    if arguments.action != "init":
        Repository.load(arguments.folder)  # before the lock makes a mistyped folder
    try:
        with locked(arguments.folder):
            lines = [*_sign(arguments)]
    except OSError as error:
        raise BadInput(f"{error.filename or arguments.folder}: {error.strerror}") from error
    print(*lines, sep="\n")
    return 0


def _sign(arguments: argparse.Namespace) -> Iterator[str]:
    folder, action = arguments.folder, arguments.action
    if action != "init":
        repository = Repository.load(folder)
        repository.unlock(arguments.key)
    elif (repository := Repository(folder)).has_been_used:
        raise BadInput(f"{folder} has keys already. Use `replace-keys`, or choose another folder")
    if action in ("init", "replace-keys"):
        yield _make_keys(repository, arguments.keys, arguments.threshold)
    elif action == "add":
        yield f"Added release {repository.add(_wheels_in(arguments.wheels))}."
    elif action == "plan":
        repository.choose(arguments.release, arguments.share)
    repository.publish(arguments.days)
    yield from _described(repository)
    yield f"Publish {folder / PUBLIC_FOLDER} on a web server."
    if action in ("init", "plan"):
        yield f"Then tell the boxes: hushgrid enroll GRID updates URL --releases {folder}"


def _make_keys(repository: Repository, count: int, threshold: int | None) -> str:
    threshold = count // 2 + 1 if threshold is None else threshold
    if not 1 <= threshold <= count <= _MOST_KEYS:
        raise BadInput(f"--keys must be from 1 to {_MOST_KEYS}, and --threshold from 1 to that")
    paths = repository.make_keys(count, threshold)
    return (
        f"It takes {threshold} of these keys to sign: {' '.join(map(str, paths))}\n"
        "Whoever signs a release can read every home. Move each key to a member of the board."
    )


def _wheels_in(paths: list[Path]) -> list[list[Path]]:
    """Returns a group for each folder or file."""
    for path in paths:
        path.stat()
    return [sorted(path.glob("*.whl")) if path.is_dir() else [path] for path in paths]


def _described(repository: Repository) -> Iterator[str]:
    plan, targets = repository.plan, repository.targets
    before = plan.before or "what their owners installed"
    yield f"Releases: {', '.join(plan.wheels) or 'none'}."
    if 0 < plan.share < 1 and plan.release != plan.before:
        yield f"The plan: {100 * plan.share:g}% of the boxes run {plan.release}, and the others {before}."
    else:
        yield f"The plan: all boxes run {plan.release if plan.share else before}."
    when = f"{targets.expires:%Y-%m-%d %H:%M} UTC"
    yield (
        f"It expired at {when}, so no box follows it: `renew` it."
        if targets.is_expired()
        else f"It expires at {when}."
    )


def _share(text: str) -> float:
    try:
        share = float(text.removesuffix("%")) / (100 if text.endswith("%") else 1)
    except ValueError:
        share = -1.0
    if not 0 <= share <= 1:
        raise BadInput(f"--share must be from 0 to 1, or from 0% to 100%, not {text}")
    return share
