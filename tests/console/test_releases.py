"""The console counts releases by cell, and shows words that only a later release knows."""

from hushgrid.protocol.coordinator.health import CellHealth
from hushgrid.protocol.messages import HostHealth, PriceChecks, Releases


def test_releases_are_counted_by_cell_and_in_all_and_rare_ones_together(site):
    rare = {f"7.{minor}": 1 for minor in range(8)}
    site.report_cells(
        cells=[
            CellHealth(0, None, 8, 8, 0, Releases(rare, {10: 8}, 10)),
            CellHealth(
                1, 0, 2000, 2000, 0, Releases({"0.3.0": 20, "0.4.0": 1980}, {10: 2000, 11: 1980}, 11, 20)
            ),
            CellHealth(2, 1, 2000, 2000, 0, Releases({"0.4.0": 2000}, {10: 2000, 11: 2000}, 11, 2000)),
        ]
    )
    health = site.client(site.board(), "viewer").get("/api/health").json()
    counted = health["coordinator"]["releases"]["hosts"]
    assert (counted["0.4.0"], counted["0.3.0"], counted["other"], len(counted)) == (3980, 20, 2, 9)
    cell = health["coordinator"]["cells"][1]
    assert (cell["protocol"], cell["releases"]["speakers"]) == (11, {"10": 2000, "11": 1980})
    board = site.board()
    site.refresh(board)
    (message,) = [problem.message for problem in board.health.problems if problem.code == "other_protocol"]
    assert "Cell 1 speaks protocol 11, unlike 20 of its hosts" in message
    assert "Cell 2 speaks protocol 11, and concentrator 1 does not" in message
    metrics = site.client(board, "metrics").get("/metrics").text.splitlines()
    assert 'hushgrid_release_hosts{release="0.3.0"} 20.0' in metrics
    assert 'hushgrid_protocol_hosts{protocol="11"} 3980.0' in metrics
    assert "hushgrid_other_protocol_hosts 2020.0" in metrics


def test_a_later_releases_complaint_and_contradiction_are_shown_by_name(site):
    site.commit(reason="too_few_homes")
    site.report(
        listed=[HostHealth(0, 625, "up", "no_carbon")], price_checks=PriceChecks(holding={0: "wrong_fee"})
    )
    board = site.board()
    site.refresh(board)
    messages = {problem.code: problem.message for problem in board.health.problems}
    assert "no_carbon" in messages["hosts_misbehaving"] and "no_carbon" in messages["stale"]
    assert "wrong_fee" in messages["record_refused"]


def test_a_cell_is_ready_once_its_server_and_nearly_all_its_hosts_speak_the_protocol(site):
    def cell(number, speakers, served):
        said = Releases({"0.4.0": 100}, {10: 100, 11: speakers}, 10, served=served)
        return CellHealth(number, 0, 100, 100, 0, said)

    site.report_cells(cells=[cell(0, 98, (10, 11)), cell(1, 99, (10, 11)), cell(2, 100, (10,))])
    releases = site.client(site.board(), "viewer").get("/api/health").json()["coordinator"]["releases"]
    assert (releases["cells"], releases["ready"]) == ({"10": [0, 1, 2]}, {"11": [1]})
