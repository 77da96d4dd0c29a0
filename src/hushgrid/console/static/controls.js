// The operator's controls, and the changes that the ledger holds. A viewer sees them, and can change nothing.

import { get, isOperator, nameOf, send } from "./api.js";
import { gateOf } from "./gates.js";
import { button, byId, dated, fill, number, power, row, showFailure } from "./text.js";

const DONE = { nominated: "import nominated", withdrawn: "nominations withdrawn", fixed: "plan fixed", fixed_and_nominated: "plan fixed and nominated" };
const form = byId("terms");
const inputs = [...form.querySelectorAll("input")];
const isEdited = (input) => input.value !== input.defaultValue;
const lostGenerators = () => health.problems.find(({ code }) => code === "generator_lost")?.about.map(Number) ?? [];
let schedule, health, failedPath;

export async function order(change, path, body, method) {
  if (!confirm(`${change}?\n\nIt is pending until the next gate's record lists it, under your name.`)) return;
  try {
    const state = await send(path, body, method);
    if (path === "controls/terms") form.reset();
    show(state);
    if (path === failedPath) byId("outcome").replaceChildren();
  } catch (error) {
    failedPath = path;
    showFailure(`Not confirmed: ${change}.`, error);
  }
}

function generatorRow(agent, isOut) {
  const name = nameOf("generator", agent);
  const kw = schedule?.generators[agent];
  const absent = schedule?.generators_out.includes(agent) ? "out" : schedule?.status === "stale" ? "waits for a fresh schedule" : "left out";
  const isLost = lostGenerators().includes(agent);
  const output = !schedule ? "" : isLost ? "lost" : kw === undefined ? absent : power(-kw);
  const waiting = schedule && isOut !== schedule.generators_out.includes(agent);
  const act = () => order(isOut ? `Bring ${name} back` : `Take ${name} out`, `controls/generators/${agent}`, { out: !isOut });
  const made = row(
    name,
    waiting ? `${isOut ? "out" : "back"} at next gate` : output,
    isOperator ? button(isOut ? "Bring back" : "Take out", act) : "",
  );
  made.className = isOut ? "warning" : isLost ? "critical" : "";
  return made;
}

// A record names a generator by its number, an event by its intervals, and a term by its key in the config.
function inThePagesWords(what) {
  const { newest, period_s } = health;
  const gate = (interval) => dated(gateOf(interval));
  const event = (_, kind, first, last) => `${kind} of ${gate(first)}${last ? ` to ${gate(Number(last) + 1)}` : ""}`;
  const label = (key) => form.elements[key]?.parentNode.textContent.trim().replace(/,.*/, "") ?? key;
  const timed = newest && period_s ? what.replace(/(event|relief) (\d+)(?:, through interval (\d+))?/g, event) : what;
  const timedOutage = newest && period_s ? timed.replace(/from interval (\d+)/g, (_, first) => `from ${gate(first)}`) : timed;
  return timedOutage.replace(/\w+_\w+/g, label).replace(/^generator (\d+)/, (_, agent) => nameOf("generator", agent));
}

function changeRow({ at, by, what, recorded, lost, interval }) {
  const named = inThePagesWords(what);
  const unrecorded = lost ? "lost: make it again" : "pending";
  return row(dated(at), by, named, recorded ? (interval === null ? "earlier" : `interval ${number(interval)}`) : unrecorded);
}

function scheduleRow({ at, by, what, first_interval: first, last_interval: last }) {
  const hours = health.newest && health.period_s ? `${dated(gateOf(first))} to ${dated(gateOf(last + 1))}` : `intervals ${first} to ${last}`;
  return row(dated(at), by, `${DONE[what]} for ${hours}`, `from interval ${number(first)}`);
}

const underAnEvent = (held) =>
  held ? `, but a peak event's ${held.kind} makes the target ${power(held.target_kw)} until ${dated(held.until)}` : "";

function showTerms(state) {
  byId("terms-panel").hidden = !state.terms;
  if (!state.terms) return;
  for (const input of inputs) {
    const keepsEdit = isEdited(input);
    input.defaultValue = state.terms[input.name];
    if (!keepsEdit) input.value = input.defaultValue;
    input.disabled = !isOperator;
  }
  byId("restore").hidden = !state.terms_changed;
  byId("terms-note").textContent = (state.terms_changed ? "as an operator set them" : "as in the config") + underAnEvent(state.event_target);
  const source = state.wholesale_posted ? "as posted" : "from the config, as none is posted";
  const meter = state.metered_kw === null ? "No reading since the last record." : `The meter reads ${power(state.metered_kw)}.`;
  const pending = state.prices_pending ? " Some posted prices are pending, until the auditor has a copy of them." : "";
  byId("next-gate").textContent = `Interval ${number(state.next_interval)} buys at ${number(state.wholesale_price, 2)}, ${source}. ${meter}${pending}`;
}

function show(state) {
  showTerms(state);
  const { generators, generators_out: out, changes } = state;
  const agents = [...new Set([...out, ...generators])].sort((a, b) => a - b); // so that no row ever moves
  fill(byId("generators").querySelector("tbody"), [agents, out, lostGenerators(), schedule?.hash], () =>
    agents.map((agent) => generatorRow(agent, out.includes(agent))),
  );
  byId("out-note").textContent = `${agents.length} in all, ${out.length} taken out, ${lostGenerators().length} lost`;
  const all = [...changes, ...state.schedule_changes].sort((a, b) => b.at - a.at);
  const rows = () => all.map((each) => ("recorded" in each ? changeRow(each) : scheduleRow(each)));
  fill(byId("changes").querySelector("tbody"), [all, schedule?.hash], () => (all.length ? rows() : [row("None yet", "", "", "")]));
}

export async function showControls(newestSchedule, newestHealth) {
  [schedule, health] = [newestSchedule, newestHealth];
  show(await get("controls"));
}

form.addEventListener("submit", (event) => {
  event.preventDefault();
  const edited = inputs.filter(isEdited);
  const moves = edited.map((input) => `"${input.parentNode.textContent.trim()}" from ${input.defaultValue} to ${input.value}`);
  const body = Object.fromEntries(edited.map((input) => [input.name, input.valueAsNumber]));
  if (edited.length) order(`Change ${moves.join(", and ")}`, "controls/terms", body);
});
byId("restore").addEventListener("click", () => order("Go back to the config's terms", "controls/terms", {}, "DELETE"));
