// Alarms. Each says what failed, what that costs, and what to do. A loud one is a banner until somebody
// acknowledges it, and a line at the top of the screen while its banner is scrolled out of sight.
// Any other is a reminder below the banners.

import { get, isOperator, send } from "./api.js";
import { button, byId, dated, element, fill, number, showFailure } from "./text.js";

// The hosts' panel shows these, and a large fleet always has some.
const QUIET = ["hosts_gone", "hosts_slow", "hosts_misbehaving", "host_disks_damaged", "gossip_unused"];
// A console that has just started may have yet to read its history, and an alarm may come and go unseen.
const AGAIN_S = 5;
let ended = [];
let endedFor;

const isLoud = (problem) => !problem.acknowledged && !QUIET.includes(problem.code);
const labelled = (label, text) => element("p", "", element("em", "", `${label} `), text);

function acknowledger({ code, title, since, until, worsened_at, acknowledged }) {
  if (!isOperator || !since || until || acknowledged) return "";
  const path = `alarms/${code}/acknowledge?worsened_at=${worsened_at}`;
  return button("Acknowledge", () => send(path).catch((error) => showFailure(`Not acknowledged: ${title}.`, error)));
}

function times({ since, until, acknowledged, acknowledged_earlier: earlier, unwatched }) {
  const parts = since ? [until ? `${dated(since)} to ${dated(until)}.` : `Since ${dated(since)}.`] : [];
  if (unwatched) parts.push("The console stopped then, so it may have gone on.");
  if (acknowledged) parts.push(`Acknowledged by ${acknowledged.by}, ${dated(acknowledged.at)}.`);
  else if (earlier) parts.push(`It got worse after ${earlier.by} acknowledged it, ${dated(earlier.at)}.`);
  return element("small", "", parts.join(" "));
}

function alarm(problem, className) {
  const advice = problem.until ? [] : [labelled("Effect:", problem.cost), labelled("What to do:", problem.action)];
  if (problem.until && problem.about.length > 1) advice.push(labelled("In all, it concerned:", problem.about.join(", ")));
  const words = element("div", "", element("p", "", problem.message), ...advice, times(problem));
  return element("article", className, element("h3", "", problem.until ? `Ended: ${problem.title}` : problem.title), acknowledger(problem), words);
}

function reminder({ title, severity, message, extent, acknowledged }) {
  const note = acknowledged ? ": acknowledged" : extent ? `: ${number(extent)}` : "";
  return Object.assign(element("a", `chip ${severity}`, title + note), { href: "#alarm-list", title: message });
}

// The banners are drawn again only when they change, because a screen reader announces every change.
export function showBanners(problems) {
  const loud = problems.filter(isLoud);
  fill(byId("alarms"), loud, () => loud.map((problem) => alarm(problem, `alarm ${problem.severity}`)));
  const others = problems.filter((problem) => !isLoud(problem));
  fill(byId("reminders"), others, () => others.map(reminder));
  byId("pinned").className = `alarm ${loud[0]?.severity}`;
  byId("pinned").textContent = loud.length ? `↑ ${loud.map((problem) => problem.title).join(" · ")}` : "";
  document.title = loud.length ? `${loud[0].title.toUpperCase()} · hushgrid` : "hushgrid";
}

export async function showAlarmList({ problems, newest, at }) {
  const key = `${Math.floor(at / AGAIN_S)} ${newest?.hash} ${problems.map((problem) => problem.code)}`;
  if (key !== endedFor) ended = await get("alarms");
  endedFor = key;
  const all = [...problems, ...ended];
  fill(byId("alarm-list").querySelector("div"), all, () => all.map((each) => alarm(each, each.until ? "quiet" : each.severity)));
  byId("alarms-note").textContent = `${problems.length} ongoing, ${ended.length} ended`;
}

new IntersectionObserver((seen) => (byId("pinned").hidden = seen.at(-1).isIntersecting)).observe(byId("alarms"));
