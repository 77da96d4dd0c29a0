"""The web page, in a real browser."""

from selenium.webdriver.common.by import By

from hushgrid.protocol.coordinator.health import PriceChecks
from tests.console.browser import open_browser
from tests.console.support import Site
from tests.support import eventually


def test_an_operator_signs_in_and_watches_things_go_wrong(site: Site) -> None:
    site.commit(20, price=85.25)
    site.report(hosts=1000, states={7: "slow", 900: "gone"}, clearing_s={19: 2.75})
    with open_browser() as browser:

        def text(selector: str) -> str:
            return browser.execute_script(
                "return document.querySelector(arguments[0])?.innerText ?? ''", selector
            )

        def count(selector: str) -> int:
            return browser.execute_script("return document.querySelectorAll(arguments[0]).length", selector)

        with site.served():
            browser.get(site.http.url)
            browser.find_element(By.NAME, "token").send_keys(site.secrets["operator"] + "\n")
            eventually(lambda: count("#generators-chart .point") == 60 and not text("#alarms"))
            assert browser.current_url == f"{site.http.url}/"
            assert browser.execute_script("return document.cookie") == ""
            shown = text(".tiles")
            assert all(part in shown for part in ("Fresh", "85.25", "98.0%", "100 homes left out", "2.75 s"))
            assert (count(".chart.js-plotly-plot"), count("#hosts i"), count("#hosts .gone")) == (5, 1000, 1)
            assert "1 slow: 7" in text("#hosts-in-trouble")
            browser.find_element(By.ID, "verify").click()
            eventually(lambda: text("#verdict") == "20 records, chain intact")

            site.commit(reason="shortage", imbalance_kw=2500.0)
            eventually(lambda: count("#stale tbody tr") == 1)
            assert "STALE" in text("#alarms") and "by 2.5 MW" in text("#alarms") and "STALE" in browser.title
            assert "held" in text("#price") and count("#price-chart .shapelayer path") == 1

            site.commit()
            site.report(price_checks=PriceChecks(21, agreeing=30, differing=70, holding={2: "wrong_price"}))
            eventually(lambda: "RECORD REFUSED" in text("#alarms") and "PRICE DISPUTED" in text("#alarms"))
            assert "30.0%" in text("#checks") and "In doubt" in text("#state")
            site.report(leading=False, phase="following", problem="<img src=x>")
            eventually(lambda: "to commit" in text("#clearing") and "<img src=x>" in text("#alarms"))
            assert "Only the leader" in text("#hosts-in-trouble")
            site.report(age_s=60)
            eventually(lambda: "COORDINATOR SILENT" in text("#alarms") and not count("#hosts i"))

            loaded = browser.execute_script(
                "return performance.getEntriesByType('resource').map(e => e.name)"
            )
            assert loaded and all(name.startswith(site.http.url) for name in loaded)
            errors = [line["message"] for line in browser.get_log("browser") if "401" not in line["message"]]
            assert errors == [], "a script error, or something that the content security policy blocked"
        eventually(lambda: "NO CONTACT" in text("#alarms"))
        site.report()
        with site.served():
            eventually(lambda: not text("#alarms") and count("#hosts i") == 8)
