import re
import subprocess
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

from hushgrid.console.problems.advice import ADVICE
from tests.console.support import Site

RULES = Path(__file__).parents[2] / "deploy" / "prometheus"


def scrape(site: Site) -> tuple[str, dict[tuple[str, ...], float]]:
    client = site.client(site.board(), "metrics")
    client.get("/api/health")
    text = client.get("/metrics").text
    samples = [sample for family in text_string_to_metric_families(text) for sample in family.samples]
    return text, {(sample.name, *sample.labels.values()): sample.value for sample in samples}


def promtool(*arguments: str, text: str = "") -> None:
    done = subprocess.run(["promtool", *arguments], cwd=RULES, input=text, text=True, capture_output=True)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.processes
def test_the_leader_has_every_metric_that_the_alerts_use(site: Site) -> None:
    site.commit(reason="deadline")
    head = site.commit(2)
    site.report_cells(brokers={"a:1": "up", "b:1": "cut_off"}, clearing_s={0: 240.0, 1: 7.0, 2: 3.0})
    text, values = scrape(site)
    assert values["hushgrid_price_per_mwh",] == head.price
    assert values["hushgrid_recent_intervals", "deadline"] == values["hushgrid_pair_brokers_up", "0"] == 1
    assert (values["hushgrid_hosts", "slow"], values["hushgrid_cell_up_ratio", "2"]) == (5, 0.25)
    assert values["hushgrid_recent_clearing_seconds", "0.99"] == 7
    assert values["hushgrid_dropped_messages_total", "malformed"] == 3
    assert (values["hushgrid_broker_up", "a:1"], values["hushgrid_broker_up", "b:1"]) == (1, 0)
    assert values["hushgrid_http_refused_total", "403"] == 1
    rules = (RULES / "alerts.yml").read_text()
    assert set(re.findall(r"hushgrid_\w+", rules)) <= {name for name, *_ in values}
    for code in "|".join(re.findall(r'code=~?"(.*?)"', rules)).split("|"):
        assert ("hushgrid_problem", code) in values
    promtool("check", "metrics", text=text)


def test_what_a_follower_does_not_know_is_absent(site: Site) -> None:
    site.commit(reason="deadline")
    site.report(leading=False, phase="following")
    _, values = scrape(site)
    assert (values["hushgrid_problem", "stale"], values["hushgrid_leading",]) == (1, 0)
    assert not values.keys() & {("hushgrid_hosts", "slow"), ("hushgrid_clearing_seconds",)}
    assert ("hushgrid_price_per_mwh",) not in values


@pytest.mark.processes
def test_the_alert_rules_fire_when_they_should() -> None:
    promtool("check", "config", "--syntax-only", "prometheus.yml")
    promtool("test", "rules", "alerts_test.yml")


def test_every_problem_has_an_alert_unless_a_metric_of_its_own_does_or_it_is_only_advice() -> None:
    rules = (RULES / "alerts.yml").read_text()
    by_their_own_metric = {
        "participation_low": "hushgrid_homes_left_out",
        "auditor_replica": "hushgrid_auditor_replicas",
        "broker_down": "hushgrid_broker_up",
        "broker_cut_off": "hushgrid_broker_up",
        "concentrator_down": "hushgrid_concentrators",
        "hosts_gone": "hushgrid_hosts{",
        "hosts_slow": "hushgrid_hosts{",
    }
    alerted = {*"|".join(re.findall(r'code=~?"(.*?)"', rules)).split("|")}
    alerted |= {code for code, metric in by_their_own_metric.items() if metric in rules}
    assert {*ADVICE} - alerted == {"ledger_key_shared", "gossip_unused"}
