// Peak events: those to come, how each went, and the form that calls one. A viewer can change nothing.

import { get, isOperator, send } from "./api.js";
import { button, byId, element, fill, localTime, number, row, showFailure } from "./text.js";

const STATES = { to_come: "to come", running: "running now", over: "over", cancelled: "cancelled" };
const HOURS = new Intl.DateTimeFormat("en-GB", { weekday: "short", day: "numeric", month: "short", hour: "2-digit", minute: "2-digit" });
const TIME = new Intl.DateTimeFormat("en-GB", { timeStyle: "short" });
const form = byId("call-event");
const kw = (value) => (value === null ? "–" : number(value));
const when = (event) => HOURS.formatRange(1000 * event.starts_at, 1000 * event.ends_at);
const isAhead = (event) => ["to_come", "running"].includes(event.state);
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
  form.hours.value = Math.round((event.ends_at - event.starts_at) / listed.hour_s);
  form.cap_kw.value = event.cap_kw;
  form.guard_kw.value = event.guard_kw;
  form.cap_kw.focus();
}

function eventRow(event) {
  const note = "It still counts against the month if homes may have been told of it.";
  const actions = element("div", "chips");
  if (event.has_run) actions.append(button("How it went", () => (chosen = event.id)));
  if (isOperator && isAhead(event)) {
    actions.append(button("Change limits", () => putInForm(event)));
    actions.append(button("Cancel", () => order(`Cancel the event of ${when(event)}`, note, `events/${event.id}`, {}, "DELETE")));
  }
  const state = STATES[event.state] + (event.recorded ? "" : ", pending");
  const made = row(when(event), `cap ${kw(event.cap_kw)} kW, guard ${kw(event.guard_kw)} kW`, state, actions);
  made.className = { running: "good", to_come: "" }[event.state] ?? "quiet";
  return made;
}

function hourRow(hour) {
  const importKw = hour.metered_kw ?? hour.scheduled_kw;
  const overKw = importKw - hour.cap_kw;
  const isOver = overKw > 0.01 * hour.cap_kw;
  const made = row(
    TIME.format(1000 * hour.starts_at),
    `${kw(importKw)} kW ${hour.metered_kw === null ? "scheduled, with no reading" : "metered"}`,
    importKw === null ? "" : isOver ? `${kw(overKw)} kW over the cap` : "cap kept",
    hour.day_before_kw === null ? "" : `${kw(hour.day_before_kw)} kW the day before`,
    `${number(hour.homes)} homes`,
    hour.stale_intervals ? `${hour.stale_intervals} stale` : "",
  );
  made.className = isOver || hour.stale_intervals ? "warning" : "";
  return made;
}

// The outcome takes two days of records to work out, so it is fetched only on request, and once an interval.
async function showOutcome() {
  const event = listed.events.find((each) => each.has_run && (chosen === undefined ? each.state === "running" : each.id === chosen));
  const box = byId("event-outcome");
  box.hidden = !event;
  const key = `${event?.id} ${newest?.interval}`;
  if (!event || outcomeOf === key) return;
  const { hours, guard_kw, peak_before_kw, peak_after_kw } = await get(`events/${event.id}`);
  outcomeOf = key;
  box.querySelector("b").textContent = `How it went: ${when(event)}`;
  box.querySelector("tbody").replaceChildren(...hours.map(hourRow));
  box.querySelector("small").textContent =
    `Highest quarter hour before it: ${kw(peak_before_kw)} kW. After it: ${kw(peak_after_kw)} kW. The guard is ${kw(guard_kw)} kW.`;
}

function showNext(events) {
  const [next] = events.filter(isAhead).sort((a, b) => a.starts_at - b.starts_at);
  byId("next-event").textContent = next ? `Peak event ${STATES[next.state]}: ${when(next)}` : "";
}

export async function showEvents(health) {
  const month = byId("events-month");
  newest = health.newest;
  listed = await get(/^2\d{3}-(0[1-9]|1[0-2])$/.test(month.value) ? `events?month=${month.value}` : "events");
  const { programme, events, left_this_month } = listed;
  byId("events").hidden = !programme && !events.length && !month.value;
  byId("events-note").textContent = programme
    ? `${left_this_month} of ${programme.events_a_month} left this month, at a premium of ${number(programme.premium)} per MWh`
    : "the board allows no more";
  form.hidden = !programme;
  form.hours.max = programme?.most_hours;
  fill(byId("event-list"), events, () => (events.length ? events.map(eventRow) : [row("No events")]));
  showNext(events);
  await showOutcome();
}

form.addEventListener("submit", (submit) => {
  submit.preventDefault();
  const starts_at = new Date(form.starts_at.value) / 1000;
  const ends_at = starts_at + form.hours.valueAsNumber * listed.hour_s;
  const event = { starts_at, ends_at, cap_kw: form.cap_kw.valueAsNumber, guard_kw: form.guard_kw.valueAsNumber };
  const isSoon = starts_at - Date.now() / 1000 < 6 * listed.hour_s;
  const note = isSoon ? "With under six hours' notice, homes may not have stored enough to keep to the cap." : "The next record confirms it.";
  order(`Call an event for ${when(event)}, with a cap of ${kw(event.cap_kw)} kW`, note, "events", event);
});
