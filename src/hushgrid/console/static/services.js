// What the hosts depend on: the auditor's replicas, the brokers, the concentrators and the ledger.

import { givenName, nameOf } from "./api.js";
import { byId, element, fill, row } from "./text.js";

const MOST_HEALTHY = 4; // with more, only those in trouble are named
const MOST_TROUBLED = 12;

const chip = (state, text) => element("span", `chip ${state}`, text);

function group(title, up, troubled) {
  const all = up.length + troubled.length;
  if (!all) return [];
  const healthy = up.length > MOST_HEALTHY ? [] : up.map((name) => chip("good", name));
  const count = element("b", !up.length ? "critical" : troubled.length ? "warning" : "good", `${up.length} of ${all} up`);
  const named = troubled.length > MOST_TROUBLED ? [...troubled.slice(0, MOST_TROUBLED), `and ${troubled.length - MOST_TROUBLED} more`] : troubled;
  return [row(title, count, element("div", "chips", ...named.map((name) => chip("critical", name)), ...healthy))];
}

function ledgerRow(problems) {
  const found = problems.filter(({ code }) => code.startsWith("ledger_"));
  const state = found.length ? element("b", found[0].severity, found[0].code.slice("ledger_".length)) : element("b", "good", "readable");
  return row("Ledger", state, "");
}

function serviceRows({ auditor, brokers, concentrators, cells }) {
  const named = (kind, numbers) => numbers.map((each) => nameOf(kind, each));
  const broker = (address) => givenName(address) ?? address;
  const lost = [...brokers.down.map((at) => `${broker(at)}: down`), ...brokers.cut_off.map((at) => `${broker(at)}: cut off`)];
  const peopled = cells.filter(({ up, slow, gone }) => up + slow + gone);
  const isUp = ({ up, slow, gone }) => up > slow + gone;
  const cellNames = (some) => named("cell", some.map(({ cell }) => cell));
  return [
    ...group("Auditor", named("auditor", auditor.up), named("auditor", auditor.gone)),
    ...group("Brokers", brokers.up.map(broker), lost),
    ...group("Concentrators", named("concentrator", concentrators.up), named("concentrator", concentrators.gone)),
    ...group("Cells", cellNames(peopled.filter(isUp)), cellNames(peopled.filter((cell) => !isUp(cell)))),
  ];
}

export function showServices({ coordinator, problems, newest }) {
  const { auditor, brokers, concentrators, cells } = coordinator ?? {};
  const key = [auditor, brokers, concentrators, cells, problems.map(({ code }) => code), newest?.hash];
  fill(byId("services").querySelector("tbody"), key, () => [...(coordinator ? serviceRows(coordinator) : []), ledgerRow(problems)]);
  byId("services-note").textContent = coordinator ? "as this coordinator finds them" : "unknown while the coordinator is silent";
}
