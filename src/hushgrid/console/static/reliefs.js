// Reliefs of substations, and the form that calls one. A viewer can change nothing.

import { get, isOperator, nameOf, send } from "./api.js";
import { gateFrom, nextGate } from "./gates.js";
import { button, byId, element, fill, localTime, number, row, showFailure, span } from "./text.js";

const STATES = { to_come: "to come", running: "running now", over: "ended" };
const form = byId("call-relief");
const place = (substation) => nameOf("substation", substation);
let listed = [];

async function order(change, note, path, body, method) {
  if (!confirm(`${change}?\n\n${note}`)) return;
  try {
    show(await send(path, body, method));
    byId("outcome").replaceChildren();
  } catch (error) {
    showFailure(`Not confirmed: ${change}.`, error);
  }
}

function putInForm(relief) {
  form.substation.value = relief.substation;
  form.relief_from.value = localTime(relief.starts_at).slice(0, 19);
  form.relief_until.value = localTime(relief.ends_at).slice(0, 19);
  form.relief_kw.value = relief.limit_kw;
  form.relief_kw.focus();
}

function reliefRow(relief) {
  const actions = element("div", "chips");
  if (isOperator && relief.state !== "over") {
    const end = () => order(`End the relief of ${place(relief.substation)}`, "It ends at the gate after the next. If it has begun by then, it still counts against the month.", `reliefs/${relief.id}`, {}, "DELETE");
    actions.append(button("Change limit", () => putInForm(relief)), button("End", end));
  }
  const silence = relief.state === "running" ? "no reading" : "";
  const metered = relief.metered_kw === null ? silence : `${number(relief.metered_kw)} kW metered`;
  const state = STATES[relief.state] + (relief.recorded ? "" : ", pending");
  const made = row(place(relief.substation), span(relief.starts_at, relief.ends_at), `limit ${number(relief.limit_kw)} kW`, metered, state, actions);
  made.className = relief.state === "over" ? "quiet" : "";
  return made;
}

function show({ substations, reliefs }) {
  listed = reliefs;
  const choices = Object.entries(substations).map(([each, homes]) => [`${place(each)}, ${number(homes)} homes`, each]);
  byId("reliefs").hidden = !choices.length && !reliefs.length;
  fill(form.substation, choices, () => [["Choose one", ""], ...choices].map((choice) => new Option(...choice)));
  fill(byId("relief-list"), [choices, reliefs], () => (reliefs.length ? reliefs.map(reliefRow) : [row("No reliefs")]));
}

export const showReliefs = async () => show(await get("reliefs"));

form.addEventListener("submit", (submit) => {
  submit.preventDefault();
  const [starts_at, ends_at] = [form.relief_from, form.relief_until].map(({ value }) => (value ? new Date(value) / 1000 : null));
  const relief = { substation: Number(form.substation.value), starts_at, ends_at, limit_kw: form.relief_kw.valueAsNumber };
  const isMeant = (each) => each.substation === relief.substation && Math.abs(each.ends_at - gateFrom(ends_at)) < 1;
  const from = starts_at ? gateFrom(starts_at) : Math.min(nextGate(1), listed.find(isMeant)?.starts_at ?? Infinity);
  const change = `Hold ${place(relief.substation)} to ${number(relief.limit_kw)} kW for ${span(from, gateFrom(ends_at))}`;
  order(change, "A new relief counts as one of the month's peak events.", "reliefs", relief);
});
