// Where one interval's time went: a bar for each step, and what its slowest cell waited for.

import { get } from "./api.js";
import { byId, element, fill, number, seconds } from "./text.js";

const SHORTEST_SHOWN_S = 0.005;
let chosen = null; // an interval. With none, it follows the newest
let inView = [];
let newest = null;
let shownFor;

function line(step, totalS) {
  const bar = element("i", step.cells ? "of-cells" : "");
  bar.style.marginLeft = `${(100 * step.from_s) / totalS}%`;
  bar.style.width = `${(100 * step.took_s) / totalS}%`;
  const notes = step.notes.map((note) => element("small", "", note));
  return element("li", "", element("span", "", step.label), element("b", "", seconds(step.took_s)), element("div", "", bar), ...notes);
}

function draw(times) {
  const totalS = times.steps.reduce((sum, step) => sum + step.took_s, 0);
  const until = times.clearing_s === null ? "the append" : "the last act";
  byId("times-note").textContent = `interval ${number(times.interval)} took ${seconds(totalS)} until ${until}`;
  byId("why").textContent = times.why;
  const steps = times.steps.filter((step) => step.took_s >= SHORTEST_SHOWN_S || step.cells);
  fill(byId("steps"), times, () => steps.map((step) => line(step, totalS || 1)));
}

function drawNone(why) {
  shownFor = null;
  byId("times-note").textContent = "";
  byId("why").textContent = why;
  fill(byId("steps"), null, () => []);
}

// A chosen interval may have yet to get all of its times, so it is asked for again whenever another gets them.
async function redraw() {
  const key = () => `${chosen} ${newest}`;
  const [asked, interval] = [key(), chosen ?? newest];
  if (asked === shownFor) return;
  if (interval === null) return drawNone("No recent interval has its times yet.");
  const found = await get(`times/${interval}`).catch((error) => error);
  if (asked !== key()) return;
  if (found instanceof Error) return drawNone(found.message);
  draw(found);
  shownFor = asked;
}

function chooseTimes(interval) {
  chosen = interval;
  byId("times-of").value = interval ?? "";
  byId("times-newest").className = interval === null ? "chosen" : "";
  redraw();
}

export function noteIntervalsInView(rows) {
  inView = rows;
}

export function showTimes(health) {
  newest = health.timed_interval;
  return redraw();
}

const tookS = (row) => row.clearing_s ?? row.commit_s;
byId("times-newest").addEventListener("click", () => chooseTimes(null));
byId("times-slowest").addEventListener("click", () => chooseTimes(inView.toSorted((a, b) => tookS(b) - tookS(a))[0]?.interval ?? null));
byId("times-of").addEventListener("change", ({ target }) => chooseTimes(target.value === "" ? null : Number(target.value)));
