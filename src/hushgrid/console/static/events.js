// Peak events: those to come, how each went, and the form that calls one. A viewer can change nothing.

import { get, isOperator, send } from "./api.js";
import { gateFrom } from "./gates.js";
import { button, byId, element, fill, inPlainWords, localTime, number, row, showFailure, span } from "./text.js";

const STATES = { to_come: "to come", running: "running now", over: "ended", cancelled: "cancelled" };
const TIME = new Intl.DateTimeFormat("en-GB", { timeStyle: "short" });
const INTERVALS_IN_AN_HOUR = 12;
const form = byId("call-event");
const kw = (value) => (value === null ? "–" : number(value));
const when = (event) => span(event.starts_at, event.ends_at);
const intervals = (count) => `${count} interval${count === 1 ? "" : "s"}`;
const isAhead = (event) => ["to_come", "running"].includes(event.state);
const hoursOf = (event) => Math.max(1, Math.round((event.ends_at - event.starts_at) / listed.hour_s));
let listed, newest, chosen, outcomeOf;

async function order(change, note, path, body, method) {
  if (!confirm(`${change}?\n\n${note}`)) return;
  try {
    await send(path, body, method);
    byId("outcome").replaceChildren();
  } catch (error) {
    showFailure(`Not confirmed: ${change}.`, error);
  }
}

function putInForm(event) {
  form.starts_at.value = localTime(event.starts_at).slice(0, 19);
  form.hours.value = hoursOf(event);
  form.cap_kw.value = event.shed_kw ? "" : event.cap_kw;
  form.shed_kw.value = event.shed_kw ?? "";
  form.guard_kw.value = event.guard_kw;
  form[event.shed_kw ? "shed_kw" : "cap_kw"].focus();
}

function stateOf({ state, has_run, intervals_run, called_until }) {
  if (state !== "cancelled" || !has_run) return STATES[state];
  return `cancelled after ${intervals(intervals_run)}, called until ${TIME.format(1000 * called_until)}`;
}

function eventRow(event) {
  const note = "It still counts against the month if homes may have been told of it.";
  const actions = element("div", "chips");
  if (event.has_run) actions.append(button("How it went", () => (chosen = event.id)));
  if (isOperator && isAhead(event)) {
    actions.append(button("Change limits", () => putInForm(event)));
    actions.append(button("Cancel", () => order(`Cancel the event of ${when(event)}`, note, `events/${event.id}`, {}, "DELETE")));
  }
  const state = stateOf(event) + (event.recorded ? "" : ", pending");
  const aim = event.shed_kw ? `shed ${kw(event.shed_kw)}` : `cap ${kw(event.cap_kw)}`;
  const made = row(when(event), `${event.has_run ? "last " : ""}${aim} kW, guard ${kw(event.guard_kw)} kW`, state, actions);
  made.className = { running: "good", to_come: "" }[event.state] ?? "quiet";
  return made;
}

function importIn({ metered_kw, scheduled_kw, metered_intervals: metered, ended_intervals: ended }) {
  if (metered_kw !== null) return `${kw(metered_kw)} kW metered${metered < ended ? `, in only ${metered} of ${ended} intervals` : ""}`;
  return scheduled_kw === null ? "no schedule, and no reading" : `${kw(scheduled_kw)} kW scheduled, with no reading`;
}

function hourRow(hour, isRunning) {
  const verdicts = { kept: "cap kept", over: `${kw(hour.metered_kw - hour.cap_kw)} kW over the cap`, unknown: "unknown" };
  const part = hour.intervals < INTERVALS_IN_AN_HOUR ? `, in the ${intervals(hour.intervals)} that ran` : "";
  const made = row(
    TIME.format(1000 * hour.starts_at),
    `cap ${hour.caps_kw.map(kw).join(", then ")} kW`,
    importIn(hour),
    verdicts[hour.verdict] + (isRunning ? " so far" : part),
    hour.delivered_kw === null ? "" : `${kw(hour.delivered_kw)} kW shed, against a plan of ${kw(hour.planned_kw)}`,
    hour.day_before_kw === null ? "" : `${kw(hour.day_before_kw)} kW the day before`,
    hour.homes === null ? "" : `${number(hour.homes)} homes`,
    hour.stale_intervals ? `${hour.stale_intervals} stale` : "",
  );
  made.className = hour.verdict === "kept" ? "" : "warning";
  return made;
}

// The outcome takes two days of records to work out, so it is fetched only on request, and once an interval.
async function showOutcome() {
  const event = listed.events.find((each) => each.has_run && (chosen === undefined ? each.state === "running" : each.id === chosen));
  const box = byId("event-outcome");
  box.hidden = !event;
  const key = `${event?.id} ${newest?.interval}`;
  if (!event || outcomeOf === key) return;
  const { hours, shed_kw, delivered_kw, stopped_at, peak_before_kw, peak_after_kw, guard_before_kw, guard_after_kw } = await get(`events/${event.id}`);
  const peak = (peak_kw, guard_kw) => `${kw(peak_kw)} kW${guard_kw === null ? "" : `, with a guard of ${kw(guard_kw)} kW`}`;
  outcomeOf = key;
  box.querySelector("b").textContent = `How it went: ${when(event)}${stopped_at === null ? "" : ", when it was cancelled"}`;
  box.querySelector("tbody").replaceChildren(...hours.map((hour) => hourRow(hour, event.state === "running" && hour === hours.at(-1))));
  const shed = delivered_kw === null ? "" : `Where it was metered, it has shed ${kw(delivered_kw)} kW against the plan${shed_kw ? `, of ${kw(shed_kw)} called` : ""}. `;
  box.querySelector("small").textContent =
    `${shed}Highest metered quarter hour before it: ${peak(peak_before_kw, guard_before_kw)}. After it: ${peak(peak_after_kw, guard_after_kw)}.`;
}

function showNext(events) {
  const [next] = events.filter(isAhead).sort((a, b) => a.starts_at - b.starts_at);
  byId("next-event").textContent = next ? `Peak event ${STATES[next.state]}: ${when(next)}` : "";
}

export async function showEvents(health) {
  const month = byId("events-month");
  newest = health.newest;
  const current = await get("events");
  listed = /^2\d{3}-(0[1-9]|1[0-2])$/.test(month.value) ? await get(`events?month=${month.value}`) : current;
  const { programme, events, left_this_month } = listed;
  byId("events").hidden = !programme && !events.length && !month.value;
  byId("events-note").textContent = programme
    ? `${left_this_month} of ${programme.events_a_month} left this month, at a premium of ${number(programme.premium)} per MWh`
    : "the board allows no more";
  form.hidden = !programme;
  form.hours.max = programme?.most_hours;
  fill(byId("event-list"), events, () => (events.length ? events.map(eventRow) : [row("No events")]));
  showNext(current.events);
  await showOutcome();
}

function hoursInForm() {
  const starts_at = new Date(form.starts_at.value) / 1000;
  const hours = form.hours.valueAsNumber;
  const isMeant = (each) => isAhead(each) && Math.abs(each.starts_at - starts_at) < 1 && hoursOf(each) === hours;
  const ends_at = listed.events.find(isMeant)?.ends_at ?? starts_at + hours * listed.hour_s; // a supplier's may end in mid-hour
  return { starts_at, ends_at };
}

byId("offer").addEventListener("click", async () => {
  if (!form.starts_at.reportValidity() || !form.hours.reportValidity()) return;
  const offer = await get(`plan/offer?${new URLSearchParams(hoursInForm())}`, 30_000).catch((error) => ({ error }));
  const draft = offer.fixed ? "" : " Fix that plan before you call it.";
  byId("offered").textContent = offer.error ? inPlainWords(offer.error.message) : `It could shed ${kw(offer.shed_kw)} kW, against a plan of ${kw(offer.planned_kw)} kW.${draft}`;
});

form.addEventListener("submit", (submit) => {
  submit.preventDefault();
  const limits = ["cap_kw", "shed_kw", "guard_kw"].filter((name) => form[name].value).map((name) => [name, form[name].valueAsNumber]);
  const event = { ...hoursInForm(), ...Object.fromEntries(limits) };
  const aim = event.shed_kw ? `, to shed ${kw(event.shed_kw)} kW` : "cap_kw" in event ? `, with a cap of ${kw(event.cap_kw)} kW` : "";
  const isSoon = event.starts_at - Date.now() / 1000 < 6 * listed.hour_s;
  const note = isSoon ? "With under six hours' notice, homes may not have stored enough to keep to the cap." : "The next record confirms it.";
  order(`Call an event for ${span(gateFrom(event.starts_at), gateFrom(event.ends_at))}${aim}`, note, "events", event);
});
