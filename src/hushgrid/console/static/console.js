// Polls the API and fills the page. It polls, rather than streams, because a request that times out is what
// tells a frozen or unreachable console from a quiet one.

import { drawGenerators, drawHistory } from "./charts.js";
import { showHosts } from "./hosts.js";
import { byId, clock, element, number, power, seconds } from "./text.js";

const POLL_MS = 1000;
const PATIENCE_MS = 8000;
const DOUBTS = ["ledger_unreachable", "ledger_diverged", "overdue", "record_refused", "price_disputed"];
const LOUD_WARNINGS = ["auditor_replica", "hosts_cut_off", "price_unchecked"]; // the hosts' panel shows the rest
let drawn, heardAt, alarmed;

async function get(path, patienceMs = PATIENCE_MS) {
  const response = await fetch(`api/${path}`, { signal: AbortSignal.timeout(patienceMs) });
  if (response.status === 401) location.reload();
  const body = await response.json();
  if (!response.ok) throw new Error(body.detail);
  return body;
}

function deservesAlarm(problem) {
  return problem.severity === "critical" || LOUD_WARNINGS.includes(problem.code);
}

function showAlarms(problems) {
  const key = JSON.stringify(problems);
  if (key === alarmed) return; // a screen reader announces every change
  alarmed = key;
  const title = (problem) => problem.code.replaceAll("_", " ");
  const alarm = (problem) => element("p", "alarm", element("b", "", title(problem)), problem.message);
  byId("alarms").replaceChildren(...problems.map(alarm));
  document.title = problems.length ? `${title(problems[0]).toUpperCase()} · hushgrid` : "hushgrid";
}

function tile(id, value, note) {
  byId(id).querySelector("strong").textContent = value ?? "–";
  byId(id).querySelector("small").textContent = note;
}

function showState({ newest, problems, finished }) {
  const doubtful = problems.some((problem) => DOUBTS.includes(problem.code));
  document.body.dataset.state = doubtful ? "doubtful" : (newest?.status ?? "empty");
  byId("state").querySelector("h2").textContent = newest ? `Interval ${number(newest.interval)}` : "Interval";
  if (!newest) return tile("state", doubtful ? "Unknown" : "Waiting", "no record has been seen yet");
  const when = `${finished ? "the last," : "committed"} at ${clock(newest.committed_at)}`;
  if (doubtful) tile("state", "In doubt", when);
  else if (newest.status === "fresh") tile("state", "Fresh", when);
  else tile("state", "STALE", newest.reason);
}

function showTiles({ newest: row, deadline_s }) {
  const fresh = row.status === "fresh";
  const priced = row.price !== null;
  const held = priced ? "held, not cleared" : "none yet";
  const work = `${row.passes} ${row.passes === 1 ? "pass" : "passes"}, ${row.rounds} rounds, by ${row.consensus ?? "tree"}`;
  tile("price", priced ? number(row.price, 2) : null, fresh ? work : held);
  tile("load", priced ? power(row.homes_kw) : null, fresh ? `generators give ${power(-row.generators_kw)}` : held);
  if (fresh && row.homes) {
    const share = Math.floor((1000 * row.homes) / (row.homes + row.homes_left_out)) / 10;
    tile("participation", `${number(share, 1)}%`, `${number(row.homes)} of ${number(row.homes_enrolled)} homes`);
    tile("unscheduled", `≈ ${power(row.unscheduled_kw)}`, `${number(row.homes_left_out)} homes left out`);
  } else {
    for (const id of ["participation", "unscheduled"]) tile(id, null, "no home was scheduled");
  }
  const upTo = row.clearing_s === null ? "to commit; " : "";
  tile("clearing", seconds(row.clearing_s ?? row.commit_s), `${upTo}deadline ${number(deadline_s)} s`);
}

function showCoordinator(state) {
  const doing = state && (state.leading ? `leading, ${state.phase}` : state.phase);
  const replicas = state && state.auditor.up.length + state.auditor.gone.length;
  const auditor = state && `auditor ${state.auditor.up.length} of ${replicas} up`;
  const summary = state && `coordinator ${state.number} · ${doing} · ${auditor}`;
  byId("coordinator").textContent = summary ?? "coordinator silent";
  byId("clearing-note").textContent = state?.leading ? "from gate closure" : "only the leader knows when all acted";
  showHosts(state?.hosts);
  showChecks(state?.device_checks, state?.leading);
}

function showChecks(checks, leading) {
  const all = checks ? checks.agreeing + checks.differing + checks.unknown : 0;
  if (!all) return tile("checks", null, leading ? "none has reported" : "only the leader hears them");
  const share = Math.floor((1000 * checks.agreeing) / all) / 10;
  tile("checks", `${number(share, 1)}%`, `${number(checks.differing)} differ, ${number(checks.unknown)} can't tell`);
}

function showStale(rows) {
  const stale = rows.filter((row) => row.status === "stale").reverse();
  const cells = (row) => [row.interval, clock(row.gate_closed_at), row.reason, row.explanation];
  const lines = stale.map((row) => element("tr", "", ...cells(row).map((cell) => element("td", "", cell))));
  byId("stale").hidden = !stale.length;
  byId("stale").querySelector("tbody").replaceChildren(...lines);
  byId("stale-note").textContent = `${stale.length} of the last ${rows.length}`;
}

function generatorsNote(schedule) {
  const outputs = Object.values(schedule.generators);
  const running = outputs.filter((kw) => kw < 0).length;
  const note = `${running} running, ${outputs.length - running} idle`;
  if (schedule.status === "stale") return `held: ${note}`;
  const leftOut = schedule.left_out.length - schedule.homes_left_out;
  return leftOut ? `${note}, ${leftOut} left out` : note;
}

async function showRecords(health) {
  const key = `${health.newest.hash} ${health.newest.clearing_s}`;
  if (key === drawn) return;
  const [history, schedule] = await Promise.all([get("history"), get("schedule")]);
  drawHistory(history.intervals, health.deadline_s);
  drawGenerators(schedule);
  showStale(history.intervals);
  byId("generators-note").textContent = generatorsNote(schedule);
  drawn = key;
}

async function poll() {
  try {
    const health = await get("health");
    heardAt = Date.now() / 1000;
    showAlarms(health.problems.filter(deservesAlarm));
    showState(health);
    showCoordinator(health.coordinator);
    if (health.newest) {
      showTiles(health);
      await showRecords(health);
    }
    document.body.classList.remove("cut-off");
  } catch (error) {
    const age = heardAt ? `What is shown is from ${clock(heardAt)}.` : "";
    const message = `The console does not answer (${error.message}). Its coordinator may be down; try another. ${age}`;
    showAlarms([{ code: "no_contact", message }]);
    document.body.classList.add("cut-off");
  }
  setTimeout(poll, POLL_MS);
}

async function verify() {
  const verdict = byId("verdict");
  verdict.classList.remove("broken");
  verdict.textContent = "reading the whole ledger…";
  const found = await get("verify", 600_000).catch((error) => ({ problem: `not checked: ${error.message}` }));
  verdict.textContent = found.intact ? `${number(found.records)} records, chain intact` : found.problem;
  verdict.classList.toggle("broken", !found.intact);
}

byId("verify").addEventListener("click", verify);
poll();
