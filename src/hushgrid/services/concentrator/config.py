"""A concentrator's TOML file. The leader tells it the timetable and the tuning."""

from hushgrid.fleet.chain_listing import ChainListing
from hushgrid.transport.config import NodeConfig


class ConcentratorConfig(NodeConfig, frozen=True, kw_only=True):
    role = "concentrator"

    def differences_from(self, chain: ChainListing) -> list[str]:
        return []
