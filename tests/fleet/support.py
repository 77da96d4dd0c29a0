"""An authority in miniature, which signs directories of a few small cells."""

import dataclasses
import os

import msgspec
import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.fleet.directory.bundle import Bundle
from hushgrid.fleet.directory.charter import Charter
from hushgrid.fleet.directory.drafts import CellDraft, Draft, sign_next
from hushgrid.fleet.directory.held import open_bundle
from hushgrid.fleet.directory.index import DirectoryIndex
from hushgrid.fleet.directory.roll import Keys, Roll


def cell_draft(cell, hosts, **changes):
    """Each host has one home, whose number is ten times its own. So the agents' numbers have gaps."""
    hosts = np.array(hosts, np.int32)
    count = len(hosts)
    roll = Roll(
        cell=cell,
        hosts=hosts,
        agents=hosts if cell is None else 10 * hosts,
        host=np.arange(count, dtype=np.int32),
        generator=np.zeros(count, np.bool_),
        active=np.ones(count, np.bool_),
        cohort=np.zeros(count, np.int32),
        rating_kw=10.0 + hosts,
    )
    return CellDraft(dataclasses.replace(roll, **changes), Keys(exchange_keys=os.urandom(32 * count)))


class Signer:
    def __init__(self, cells=None):
        self.key = Ed25519PrivateKey.generate()
        self.public = self.key.public_key()
        self.charter = Charter(seed=b"seed", price_floor=-500.0, price_cap=3000.0, min_homes=2, min_share=0.8)
        self.head = DirectoryIndex()
        self.version, self.index, self.parts, self.cells = 0, b"", {}, {}
        self.sign(*(cells or [cell_draft(cell, range(cell, 12, 3)) for cell in range(3)]))

    def sign(self, *cells, **charter):
        self.charter = msgspec.structs.replace(self.charter, **charter)
        draft = Draft(self.charter, self.head, cells)
        news = sign_next(self.key, draft, self.version + 1, self.index, self.parts.get)
        self.cells |= {cell.roll.number: cell for cell in cells}
        self.version, self.index = self.version + 1, news.index
        self.parts |= news.by_hash()
        return news

    def changed(self, cell, **changes):
        return self.cells[cell]._replace(roll=dataclasses.replace(self.cells[cell].roll, **changes))

    def opened(self, held=None):
        return open_bundle(Bundle(self.index), self.public, held, self.parts.get)

    def at_home(self, cell, held=None):
        given = self.opened().for_hosts(cell, held.fleet.version if held else -1)
        return open_bundle(Bundle.decode(given), self.public, held)
