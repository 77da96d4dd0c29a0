// Alarms. A loud one is a banner until somebody acknowledges it. The list has them all, and those that ended.

import { get, isOperator, send } from "./api.js";
import { button, byId, dated, element, fill, row } from "./text.js";

// The hosts' panel shows these, and a large fleet always has some.
const QUIET = ["hosts_gone", "hosts_slow", "hosts_misbehaving", "host_disks_damaged", "gossip_unused"];
let ended = [];
let endedFor;

const title = (problem) => problem.code.replaceAll("_", " ");
const isLoud = (problem) => !problem.acknowledged && !QUIET.includes(problem.code);

function acknowledger(problem) {
  if (!isOperator || !problem.since || problem.acknowledged) return "";
  const made = button("Acknowledge", () =>
    send(`alarms/${problem.code}/acknowledge`).catch((error) => (made.textContent = `Try again: ${error.message}`)),
  );
  return made;
}

function banner(problem) {
  const words = element("span", "", element("b", "", title(problem)), problem.message);
  return element("p", `alarm ${problem.severity}`, words, acknowledger(problem));
}

function line(problem) {
  const { acknowledged, since, until } = problem;
  const seen = acknowledged ? `${acknowledged.by}, ${dated(acknowledged.at)}` : until ? "no" : acknowledger(problem);
  const name = element("b", until ? "quiet" : problem.severity, title(problem));
  return row(name, dated(since), until ? dated(until) : "ongoing", seen, problem.message);
}

// The banners are drawn again only when they change, because a screen reader announces every change.
export function showBanners(problems) {
  const loud = problems.filter(isLoud);
  fill(byId("alarms"), loud, () => loud.map(banner));
  const acknowledged = problems.filter((problem) => problem.acknowledged);
  const reminder = (problem) => element("a", `chip ${problem.severity}`, `${title(problem)} ✓`);
  fill(byId("acknowledged"), acknowledged, () =>
    acknowledged.map((problem) => Object.assign(reminder(problem), { href: "#alarm-list", title: problem.message })),
  );
  document.title = loud.length ? `${title(loud[0]).toUpperCase()} · hushgrid` : "hushgrid";
}

export async function showAlarmList({ problems, newest }) {
  const key = `${newest?.hash} ${problems.map((problem) => problem.code)}`;
  if (key !== endedFor) ended = await get("alarms");
  endedFor = key;
  const all = [...problems, ...ended];
  fill(byId("alarm-list").querySelector("tbody"), all, () => all.map(line));
  byId("alarms-note").textContent = `${problems.length} ongoing, ${ended.length} ended`;
}
