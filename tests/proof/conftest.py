import pytest

from hushgrid.proof import curve


@pytest.fixture(params=["portable", "ifma"])
def either_path(request, monkeypatch):
    if request.param == "ifma" and not curve.native.has_ifma():
        pytest.skip("this processor has no AVX-512 IFMA")
    monkeypatch.setattr(curve, "PORTABLE", request.param == "portable")
    monkeypatch.setattr(curve, "MOST_LANES", 1 if request.param == "portable" else 8)
