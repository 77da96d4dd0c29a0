// Tomorrow's plan, and the form that fixes it. A viewer can change nothing.

import { get, send } from "./api.js";
import { drawPlan } from "./charts.js";
import { byId, number, showFailure } from "./text.js";

const DAYS_TO_LEARN = 14;
let plan, shownFor, boardsZone;

function doubts({ history_days, unpriced_periods }) {
  const young = history_days < DAYS_TO_LEARN ? `It goes by only ${number(history_days, 1)} days of readings. ` : "";
  return young + (unpriced_periods ? `${unpriced_periods} of its half hours have no posted wholesale price yet.` : "");
}

function show(newest) {
  plan = newest;
  const state = plan.fixed ? `fixed${plan.nominated ? " and nominated" : ""}${plan.pending ? "; pending, until the auditor has a copy" : ""}` : "a draft";
  byId("plan-note").textContent = `${plan.date}: ${state}. Days go by the board's zone, ${boardsZone}`;
  byId("plan-doubts").textContent = plan.fixed ? "" : doubts(plan);
  byId("fix-plan").hidden = plan.fixed;
  byId("nominate-plan").hidden = plan.fixed && plan.nominated;
  byId("nominate-plan").textContent = plan.fixed ? "Nominate the plan" : "Fix and nominate";
  byId("plan-file").href = `api/plan/csv?day=${plan.date}`;
  drawPlan(plan.periods);
}

async function load(day) {
  const found = await get(`plan?day=${day}`, 60_000).catch((error) => ({ error }));
  if (day !== byId("plan-day").value) return;
  byId("plan-body").hidden = !found.periods?.length;
  if (!found.periods?.length) byId("plan-note").textContent = found.error?.message ?? "none yet, since it needs the meter's readings";
  else show(found);
}

// A draft takes weeks of records to work out, so it is fetched once an interval, and the page does not wait.
export function showPlan({ newest, zone }) {
  boardsZone = zone;
  byId("plan").hidden = byId("nominations").hidden;
  const day = byId("plan-day").value;
  const key = `${day} ${newest?.interval} ${Boolean(window.Plotly)} ${byId("nominations-note").textContent}`;
  if (byId("plan").hidden || shownFor === key) return;
  shownFor = key;
  load(day);
}

async function fix(nominate) {
  const what = `${plan.fixed ? "Nominate" : nominate ? "Fix and nominate" : "Fix"} the plan of ${plan.date}`;
  if (!confirm(`${what}?\n\nA fixed plan can't be changed. ${nominate ? "It replaces that day's schedule. " : ""}${plan.fixed ? "" : doubts(plan)}`)) return;
  try {
    show(await send("plan", { day: plan.date, nominate }));
    byId("outcome").replaceChildren();
  } catch (error) {
    showFailure(`Not confirmed: ${what}.`, error);
  }
}

byId("fix-plan").addEventListener("click", () => fix(false));
byId("nominate-plan").addEventListener("click", () => fix(true));
