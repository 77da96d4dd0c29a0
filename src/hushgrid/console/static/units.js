// What each generator's host says of its units, and the outages to come.

import { get, isOperator, nameOf } from "./api.js";
import { order } from "./controls.js";
import { button, byId, clock, dated, element, fill, number, power, row } from "./text.js";

const form = byId("plan-outage");
const WHEN_FREE = { off: "may start", tripped: "retried", starting: "ready", running: "may stop", needed: "may stop" };
let outages = new Map(); // by generator, as last shown
const at = (time, interval) => (time === null ? `interval ${number(interval)}` : dated(time));

function unitRow(agent, { name, state, output_kw, headroom_kw, free_at }) {
  const said = free_at && WHEN_FREE[state] ? `${state}; ${WHEN_FREE[state]} from ${clock(free_at)}` : state;
  const made = row(`${nameOf("generator", agent)}: ${name}`, said, output_kw === null ? "no reading" : power(output_kw), power(headroom_kw));
  made.className = ["tripped", "failing"].includes(state) ? "critical" : "";
  return made;
}

function outageLine({ agent, outage: { first_interval, starts_at, out_interval, out_at, recorded } }) {
  const name = nameOf("generator", agent);
  const ramp = out_interval > first_interval ? `ramps down from ${at(starts_at, first_interval)}, and is` : "has reported no ramp, so is set to zero and is";
  const cancel = () => order(`Cancel the outage of ${name}`, `controls/generators/${agent}`, { out: false });
  const words = `${name} ${ramp} out from ${at(out_at, out_interval)}${recorded ? "" : " (pending)"}. `;
  return element("p", "warning", words, isOperator ? button("Cancel outage", cancel) : "");
}

export async function showUnits() {
  const generators = await get("generators");
  const units = generators.flatMap(({ agent, units }) => units.map((unit) => [agent, unit]));
  const total = (key) => power(units.reduce((sum, [, unit]) => sum + unit[key], 0));
  const heard = `${generators.filter(({ units }) => units.length).length} of ${generators.length} generators report`;
  byId("units").hidden = !generators.length;
  byId("units-note").textContent = units.length ? `${heard}: ${total("output_kw")}, with ${total("headroom_kw")} of headroom` : heard;
  byId("units").querySelector(".scroll").hidden = !units.length;
  fill(byId("units").querySelector("tbody"), units, () => units.map((each) => unitRow(...each)));
  const planned = generators.filter(({ outage }) => outage).map(({ agent, outage }) => ({ agent, outage }));
  outages = new Map(planned.map(({ agent, outage }) => [`${agent}`, outage]));
  fill(byId("outages"), planned, () => planned.map(outageLine));
  const choices = generators.filter(({ out }) => !out).map(({ agent }) => [nameOf("generator", agent), agent]);
  const chosen = form.agent.value;
  fill(form.agent, choices, () => [new Option("Choose one", ""), ...choices.map((each) => new Option(...each, false, `${each[1]}` === chosen))]);
}

form.addEventListener("submit", (event) => {
  event.preventDefault();
  const [agent, time] = [form.agent.value, form.out_at.value && new Date(form.out_at.value) / 1000];
  const old = outages.get(agent);
  const instead = old ? `, and so cancel its outage from ${at(old.starts_at, old.first_interval)}` : "";
  const change = `Ramp ${nameOf("generator", agent)} down ${time ? `from ${dated(time)}` : "now"}, and take it out${instead}`;
  order(change, `controls/generators/${agent}`, { out: true, starts_at: time || "now" });
});
