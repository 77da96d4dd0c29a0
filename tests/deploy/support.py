"""Runs what the files in deploy/ would run, with no container engine. Their paths move under a folder."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import yaml
from prometheus_client.parser import text_string_to_metric_families

ROOT = Path(__file__).parents[2]
DEPLOY = ROOT / "deploy"
ADD_ON = Path("deploy/home-assistant/add-on")


def build_image(recipe, context, root):
    """Carries out each step but those of apt. Returns the image's command. All stages share `root`."""
    text = re.sub(r"(?<=[ '\"])(?=/(opt|data|config)\b)", str(root), recipe.read_text())
    for step, _, rest in (line.partition(" ") for line in text.splitlines()):
        if step == "RUN" and not rest.startswith("apt-get"):
            subprocess.run(rest, shell=True, check=True, cwd=root)
        elif step == "ADD":
            shutil.unpack_archive(context / rest.split()[0], rest.split()[1])
        elif step == "COPY" and not rest.startswith("--from"):
            *sources, target = rest.split()
            Path(target).mkdir(parents=True, exist_ok=True)
            for source in (context / name for name in sources):
                if source.is_dir():
                    shutil.copytree(source, target, dirs_exist_ok=True)
                else:
                    shutil.copy(source, target)
        elif step in ("CMD", "ENTRYPOINT"):
            command = json.loads(rest)
    return command


def compose_services(folder, number):
    """Returns, by service, the folder that is mounted as its working one and its arguments."""
    text = (DEPLOY / "container/compose.yaml").read_text()
    text = text.replace("${FOLDER:?}", str(folder)).replace("${NUMBER:-0}", str(number))
    return {
        name: (Path(service["volumes"][0].removesuffix(":/node")), service["command"])
        for name, service in yaml.safe_load(text)["services"].items()
    }


def dashboard_queries():
    panels = json.loads((DEPLOY / "grafana/hushgrid.json").read_text())["panels"]
    return [target["expr"].replace("$job", "hushgrid") for panel in panels for target in panel["targets"]]


def check_dashboard(scraped, folder):
    """Has Prometheus evaluate each query on these metrics. None may come out empty."""
    series = []
    families = [*text_string_to_metric_families(scraped)]
    for family in families:
        if family.type == "counter" and not family.samples:  # it has counted nothing yet
            family.add_sample(f"{family.name}_total", {}, 0)
    for sample in (each for family in families for each in family.samples):
        labels = sample.labels | {"job": "hushgrid", "instance": "leader"}
        selector = ",".join(f"{name}={json.dumps(value)}" for name, value in labels.items())
        series.append({"series": f"{sample.name}{{{selector}}}", "values": f"{sample.value:f}x5"})
    one = [{"labels": "{}", "value": 1}]
    tests = [
        {"expr": f"group({each})", "eval_time": "5m", "exp_samples": one} for each in dashboard_queries()
    ]
    case = {"interval": "1m", "input_series": series, "promql_expr_test": tests}
    (folder / "dashboard.yml").write_text(yaml.safe_dump({"tests": [case]}))
    done = subprocess.run(
        ["promtool", "test", "rules", folder / "dashboard.yml"], capture_output=True, text=True
    )
    assert done.returncode == 0, done.stdout + done.stderr
