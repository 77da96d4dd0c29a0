"""A home's part in a preparation, which is the product's own `SeedExchange`."""

from hushgrid.protocol.device.seeds import SeedExchange

from .bidding import packed


class Exchange(SeedExchange):
    """It packs its edges before the gate. A plan counts only those that a home has reported."""

    edges = b""

    def _report(self) -> None:
        super()._report()
        self.edges = packed([*self._sent.values(), *self._heard.values()])
