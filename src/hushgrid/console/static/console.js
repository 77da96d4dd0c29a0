// Polls the API and fills the page. It polls, rather than streams, because a request that times out is what
// tells a frozen or unreachable console from a quiet one.

import { showAlarmList, showBanners } from "./alarms.js";
import { get, givenName, loadNames, nameOf, signOut } from "./api.js";
import { drawForecast, drawGenerators, hasCharts } from "./charts.js";
import { showControls } from "./controls.js";
import { showEvents } from "./events.js";
import { followGates } from "./gates.js";
import { showHistory } from "./history.js";
import { showHosts } from "./hosts.js";
import { showPlan } from "./plan.js";
import { showReliefs } from "./reliefs.js";
import { showSchedule } from "./schedule.js";
import { showServices } from "./services.js";
import { byId, clock, dated, number, power, seconds, showFailure } from "./text.js";
import { showTimes } from "./times.js";
import { showUnits } from "./units.js";

const POLL_MS = 1000;
const OLD_AFTER_S = 10;
let latest, schedule, forecast, charted, heardAt;

function tile(id, value, note) {
  byId(id).querySelector("strong").textContent = value ?? "–";
  byId(id).querySelector("small").textContent = note;
}

function showState({ standing: { state, interval, reason }, newest, problems, finished }) {
  document.body.dataset.state = state;
  const critical = problems.some((problem) => problem.severity === "critical");
  byId("state").dataset.level = critical ? "warning" : "";
  document.body.classList.toggle("no-ledger", problems.some((problem) => problem.code === "ledger_unreachable"));
  byId("state").querySelector("h2").textContent = interval === null ? "Interval" : `Interval ${number(interval)}`;
  if (state === "stale") return tile("state", "STALE", reason);
  if (!newest) return tile("state", state === "empty" ? "Waiting" : "Unknown", "no record has been seen yet");
  const when = `${finished ? "the last," : "committed"} at ${clock(newest.committed_at)}`;
  if (state === "doubtful") tile("state", "In doubt", when);
  else if (state === "late") tile("state", "No price yet", `the figures are of interval ${number(newest.interval)}`);
  else tile("state", "Fresh", critical ? "but see the alarms" : when);
}

const isHeld = ({ state }) => state === "late" || state === "stale";

function showTiles({ newest: row, standing, deadline_s, currency }) {
  const fresh = row.status === "fresh" && !isHeld(standing);
  const priced = row.price !== null;
  const held = priced ? "held, not cleared" : "none yet";
  if (currency) byId("price").querySelector("h2").textContent = `Price, ${currency}/MWh`;
  tile("price", priced ? number(row.price, 2) : null, fresh ? `${number(row.price / 1000, 3)} per kWh` : held);
  const work = `${row.passes} ${row.passes === 1 ? "pass" : "passes"} and ${row.rounds} rounds, by ${row.consensus ?? "tree"}`;
  byId("work").textContent = fresh ? `The newest took ${work}.` : "The newest set no price.";
  tile("load", priced ? power(row.homes_kw) : null, fresh ? "as scheduled" : held);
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

function showSupply({ newest, standing, problems }) {
  const lost = problems.find((problem) => problem.code === "generator_lost");
  const usual = newest.status === "fresh" && !isHeld(standing) ? "as scheduled" : "held, not cleared";
  byId("supply").dataset.level = lost?.severity ?? "";
  tile("supply", newest.price === null ? null : power(-newest.generators_kw), lost ? `${number(lost.about.length)} lost` : usual);
}

function showCoordinator(state) {
  const doing = state && (state.leading ? `leading, ${state.phase}` : state.phase);
  const replicas = state && state.auditor.up.length + state.auditor.gone.length;
  const auditor = state && `auditor ${state.auditor.up.length} of ${replicas} up`;
  const { up = [], gone = [] } = state?.concentrators ?? {};
  const concentrators = up.length + gone.length ? ` · concentrators ${up.length} of ${up.length + gone.length} up` : "";
  const summary = state && `${nameOf("coordinator", state.number)} · ${doing} · ${auditor}${concentrators}`;
  byId("coordinator").textContent = summary ?? "coordinator silent";
  showChecks(state?.device_checks, state?.leading);
}

function showChecks(checks, leading) {
  const all = checks ? checks.agreeing + checks.unknown : 0;
  if (!all) return tile("checks", null, leading ? "none has reported" : "only the leader hears them");
  const share = Math.floor((1000 * checks.agreeing) / all) / 10;
  tile("checks", `${number(share, 1)}%`, checks.unknown ? `with the price; ${number(checks.unknown)} can't tell` : "with the price");
}

function showImport({ import_kw, over_limit_kw, target_kw, limit_kw, export_limit_kw }, standing) {
  byId("import").hidden = import_kw === null;
  if (import_kw === null) return;
  const isIsland = !limit_kw && !export_limit_kw;
  byId("import").querySelector("h2").textContent = isIsland ? "Load to shed" : import_kw < 0 ? "Export" : "Import";
  byId("import").dataset.level = over_limit_kw ? "critical" : import_kw > 1.001 * target_kw ? "warning" : "";
  const aim = import_kw < 0 ? `limit ${power(export_limit_kw)}` : `target ${power(target_kw)}`;
  const note = over_limit_kw ? `${power(Math.abs(over_limit_kw))} over the limit` : aim;
  tile("import", power(Math.abs(import_kw)), isIsland ? "an island" : isHeld(standing) && !over_limit_kw ? `held, not cleared; ${aim}` : note);
}

function generatorsNote() {
  const outputs = Object.values(schedule.generators);
  const running = outputs.filter((kw) => kw < 0).length;
  return `${schedule.status === "stale" ? "held: " : ""}${running} running, ${outputs.length - running} idle`;
}

async function loadSchedule({ newest }) {
  if (!newest || newest.hash === (schedule?.hash ?? schedule?.prev_hash)) return; // a reissued schedule has no hash
  [schedule, forecast] = await Promise.all([get("schedule?agents=false"), get("forecast"), loadNames()]);
  byId("generators-note").textContent = generatorsNote();
}

function showCharts(health) {
  const canDraw = hasCharts(() => showCharts(latest)); // it loads while a new console still reads its ledger
  if (!health.newest) return;
  if (canDraw && charted !== schedule) {
    drawForecast(forecast);
    drawGenerators(schedule);
    charted = schedule;
  }
  return showHistory(health);
}

function showTop(health) {
  byId("market").textContent = givenName("market") ?? "";
  showBanners(health.problems);
  showState(health);
  showCoordinator(health.coordinator);
  if (!health.newest) return;
  showTiles(health);
  showSupply(health);
  showImport(health.newest, health.standing);
}

function showNoContact(error) {
  tile("state", "Unknown", "no contact");
  showBanners([{
    severity: "critical",
    title: "No contact",
    message: error.message,
    cost: heardAt ? `Nothing here is live. What is shown is from ${dated(heardAt)}.` : "Nothing can be shown.",
    action: "Check your own connection. This console's coordinator may be down, so try another's.",
  }]);
}

// One part that fails leaves the others as they are, and is not taken for a loss of contact.
async function showParts(health) {
  followGates(health);
  const parts = [showCharts, showTimes, showAlarmList, showEvents, showReliefs, showSchedule, showPlan, showUnits, () => showControls(schedule, health)];
  const outcomes = await Promise.allSettled([showTop, loadSchedule, showServices, showHosts].map(async (part) => part(health)));
  outcomes.push(...(await Promise.allSettled(parts.map(async (part) => part(health)))));
  const failure = outcomes.find((outcome) => outcome.reason)?.reason;
  byId("in-part").textContent = failure ? `Part of this page may be out of date: ${failure.message}` : "";
}

// A device that wakes shows what it last had. That is greyed until an answer comes.
function greyIfOld() {
  if (document.hidden || !(Date.now() / 1000 - heardAt > OLD_AFTER_S)) return;
  document.body.classList.add("cut-off");
  tile("state", "Unknown", "no contact");
}

async function poll() {
  const askedAt = Date.now() / 1000;
  const answers = await Promise.all([get("health"), heardAt || loadNames()]).catch(showNoContact);
  document.body.classList.toggle("cut-off", !answers);
  if (answers) {
    heardAt = askedAt;
    [latest] = answers;
    await showParts(latest);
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
byId("sign-out").addEventListener("click", () => signOut().catch((error) => showFailure("You are still signed in.", error)));
document.addEventListener("visibilitychange", greyIfOld);
setInterval(greyIfOld, POLL_MS);
poll();
