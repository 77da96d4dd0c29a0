"""Which posts go into a backup, and how they come out of it.

Whoever can write to etcd can leave unsigned posts there, or ones under a key that has been superseded. Only a
coordinator's own copy tells those from true ones. So only a backup through its config vouches for them.
Each function here returns remarks for the operator, which name whatever is left behind.
"""

import time
from contextlib import closing, suppress
from pathlib import Path

from msgspec.structs import replace

from hushgrid.ledger.notices import Notices, open_notices
from hushgrid.ledger.posts import Posts, add_to_copy, has_yet_to_adopt
from hushgrid.ledger.signer import Signer
from hushgrid.ledger.source import locate, posts_at
from hushgrid.ledger.stored_posts import Stored, is_unsigned, missed
from hushgrid.protocol.ledger import Unavailable
from hushgrid.services.coordinator.config import CoordinatorConfig
from hushgrid.system.errors import BadInput
from hushgrid.transport.config import load_config

_UNSIGNED_IN_ETCD = (
    "Unsigned prices and controls were left out, since anyone who writes to etcd could have made them. "
    "To keep them, give the config of a coordinator that has not yet started on this release."
)
_UNSIGNED = "Its prices and controls are unsigned. To add them, restore it --into a coordinator's config."
_KEEPS_ITS_OWN = (
    "The ledger keeps its own prices and controls, which the first coordinator to start will sign."
)
_DAMAGED = "Some of its prices and controls were damaged or left out. Check them at the console."


def coordinator_at(path: Path) -> CoordinatorConfig | None:
    """Returns that config, if it is a coordinator's and its directory can be read."""
    if path.suffix == ".toml":
        with suppress(BadInput):
            config = load_config(path, CoordinatorConfig)
            Signer.from_files(config).directory()
            return config
    return None


def posts_to_back_up(source: Path) -> tuple[bytes, list[str]]:
    data, config, remarks = posts_at(source), coordinator_at(source), []
    is_shared = locate(source).kind == "etcd"
    if is_unsigned(data):
        if not is_shared or (config and has_yet_to_adopt(config)):
            return data, []
        data, remarks = Stored(was_damaged=True).to_bytes(), [_UNSIGNED_IN_ETCD]
    stored = Stored.from_bytes(data)
    if config:
        with closing(open_notices(config.ledger)) as store:
            stored = Posts(config, store, Signer.from_files(config)).sifted(data)
    if config or is_shared:
        stored = replace(stored, is_sifted=bool(config and stored.posts))
    return stored.to_bytes() if stored != Stored() else b"", remarks


def posts_to_restore(source: Path, into: Path, store: Notices) -> tuple[Stored, list[str]]:
    """Those of a release that signed none are signed now, by the coordinator whose config is `into`."""
    data, remarks = posts_to_back_up(source)
    if keeps_its_own := is_unsigned(store.notice("grid")):
        remarks.append(_KEEPS_ITS_OWN)
    if not is_unsigned(data):
        posts = Stored.from_bytes(data)
        return posts, remarks or [_DAMAGED] * posts.was_damaged
    if config := None if keeps_its_own else coordinator_at(into):
        with suppress(Unavailable):
            return Stored.adopted(data, Signer.from_files(config), config.timetable, time.time()), []
    return Stored(), remarks or [_UNSIGNED]


def vouch_for(restored: Stored, into: Path) -> list[str]:
    """Gives a coordinator's copy the posts that have been restored, so that it believes all of them."""
    if (config := coordinator_at(into)) is None or not restored.posts:
        return []
    signer = Signer.from_files(config)
    verdicts = {each: signer.judge("grid", each) for each in restored.posts}
    believed = ("genuine", "superseded") if restored.is_sifted else ("genuine",)
    posts = [each for each, verdict in verdicts.items() if verdict in believed]
    add_to_copy(config, posts)
    remarks = []
    for why, remark in (
        ("revoked", "are void, as that key was revoked. Post them again."),
        (
            "superseded",
            "have a superseded key. Unless a coordinator or the auditor has them, post them again.",
        ),
    ):
        others = [each for each, verdict in verdicts.items() if verdict == why and verdict not in believed]
        for kind, coordinator in missed(posts, others, config.timetable, time.time()).items():
            remarks.append(f"Its {kind} from coordinator {coordinator} {remark}")
    return remarks
