// The schedule at the grid connection, and the day's figures there. A viewer can change nothing.

import { get, send, upload } from "./api.js";
import { gateFrom, nextGate } from "./gates.js";
import { byId, clock, fill, number, row, showFailure, span } from "./text.js";

const form = byId("nominate");
const fileForm = byId("nominate-file");
const PRICES_SLACK = 0.2; // periods
const kw = (value) => `${number(value, 1)} kW`;
const energy = (kwh) => `${kw(kwh)}h`;
const periods = (count) => `${number(count)} period${count === 1 ? "" : "s"}`;
const prices = () => ({ up_price: form.up_price.valueAsNumber, down_price: form.down_price.valueAsNumber });
let hourS, dayShown;

async function change(what, request) {
  if (!confirm(`${what}?\n\nIt counts from the next gate.`)) return;
  try {
    showPeriods(await request());
    byId("outcome").replaceChildren();
  } catch (error) {
    showFailure(`Not confirmed: ${what}.`, error);
  }
}

function periodRow({ starts_at, ends_at, import_kw, up_price, down_price }) {
  return row(span(starts_at, ends_at), `${number(import_kw, import_kw % 1 ? 1 : 0)} kW`, `${number(up_price)} if over, ${number(down_price)} if under`);
}

function showPeriods({ periods: listed, pending }) {
  byId("nominations-note").textContent = `${periods(listed.length)} nominated` + (pending ? "; pending, until the auditor has a copy" : "");
  byId("withdraw").hidden = !listed.length;
  fill(byId("nomination-list"), listed, () => listed.map(periodRow));
}

function offTheSchedule({ nominated_periods: all, unmetered_periods: unknown, deviation_kwh }) {
  const parts = all > unknown ? [`${energy(deviation_kwh)} in ${periods(all - unknown)}`] : [];
  if (unknown) parts.push(`unknown in ${periods(unknown)}, for lack of readings`);
  return parts.join("; ") || "nothing was nominated";
}

// A browser can't read a file that has changed since it was chosen.
async function contentsOf(file) {
  try {
    return await file.arrayBuffer();
  } catch {
    fileForm.reset();
    throw new Error(`${file.name} has changed or gone since you chose it. Choose the file again.`);
  }
}

// A day takes weeks of records to work out, so it is fetched once an interval, and the page does not wait.
async function showDay({ newest, currency, zone }) {
  const asked = byId("day-of").value || "today";
  const key = `${asked} ${newest.interval}`;
  if (dayShown === key || !/^(today|2\d{3}-)/.test(asked)) return;
  dayShown = key;
  const day = await get(`days/${asked}`, 60_000);
  if (dayShown !== key) return;
  const money = (amount) => `${number(amount, Math.abs(amount) < 1000 ? 2 : 0)} ${currency ?? ""}`;
  const lines = [
    ["Cost at wholesale prices", money(day.cost)],
    ["Saving, a low estimate", day.saving === null ? "needs two days of readings" : money(day.saving)],
    ["Peak quarter hour", day.peak_kw === null ? "–" : `${kw(day.peak_kw)}, from ${clock(day.peak_at)} in your time`],
    ["Largest step", day.largest_step_kw === null ? "–" : kw(day.largest_step_kw)],
    ["Imported, exported", `${energy(day.import_kwh)}, ${energy(day.export_kwh)}`],
    ["Off the schedule", offTheSchedule(day)],
  ];
  byId("day-figures").replaceChildren(...(day.intervals ? lines : [["That day has no records"]]).map((line) => row(...line)));
  byId("day-note").textContent = `${day.date} in the board's zone, ${zone}: ${number(day.intervals)} intervals, ${number(day.unmetered_intervals)} not metered${day.unmetered_intervals ? ", which cost as scheduled" : ""}`;
  byId("metered").href = `api/metered?first_day=${day.date}`;
}

export async function showSchedule(health) {
  const { newest, period_s } = health;
  const isConnected = Boolean(period_s && (newest?.limit_kw || newest?.export_limit_kw));
  byId("nominations").hidden = byId("day-panel").hidden = !isConnected;
  if (!isConnected) return;
  hourS = 12 * period_s;
  showPeriods(await get("nominations"));
  showDay(health).catch((error) => {
    byId("day-figures").replaceChildren();
    byId("day-note").textContent = error.message;
  });
}

form.addEventListener("submit", (submit) => {
  submit.preventDefault();
  const starts_at = new Date(form.nominated_from.value) / 1000;
  const import_kw = Array(form.half_hours.valueAsNumber).fill(form.import_kw.valueAsNumber);
  const [from, until] = [starts_at, starts_at + (import_kw.length * hourS) / 2].map((at) => gateFrom(at, PRICES_SLACK));
  const what = `Nominate ${number(import_kw[0])} kW for ${span(Math.min(Math.max(from, nextGate()), until), until)}`;
  change(what, () => send("nominations", { starts_at, step_s: hourS / 2, import_kw, ...prices() }));
});
fileForm.addEventListener("submit", (submit) => {
  submit.preventDefault();
  const [file] = fileForm.file.files;
  if (form.up_price.reportValidity() && form.down_price.reportValidity()) {
    change(`Nominate the periods in ${file.name}`, async () => upload(`nominations/csv?${new URLSearchParams(prices())}`, await contentsOf(file)));
  }
});
byId("withdraw").addEventListener("click", () => change("Withdraw every nomination", () => send("nominations", {}, "DELETE")));
