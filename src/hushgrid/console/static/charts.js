// The charts. They share one stretch of time, and dragging over any of them zooms them all. A stale interval
// is a red band, and nothing is drawn across it as though it had been cleared.

import { nameOf } from "./api.js";
import { byId, localTime, number, offsetS, powerUnit } from "./text.js";

const colour = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();
const isFresh = (row) => row.status === "fresh";
const largest = (values) => Math.max(0, ...values.map(Math.abs));
const median = (values) => values.toSorted((a, b) => a - b)[values.length >> 1];
const SPIKE = 5; // times the usual price, or the usual distance from it if that is more
const LEAST_USUAL = 40;
const FAR_LIMIT = 3; // times the largest import. A limit beyond that would flatten the chart
const DATE_FORMATS = [
  { dtickrange: [null, 59_999], value: "%H:%M:%S\n%a %-d %b" },
  { dtickrange: [60_000, 86_399_999], value: "%H:%M\n%a %-d %b" },
  { dtickrange: [86_400_000, null], value: "%a %-d\n%b %Y" },
];

let loading;

// Returns whether the charting library is there. It is fetched apart from the page, and again if that fails,
// so that nothing else waits for it or fails with it.
export function hasCharts(onLoad) {
  if (window.Plotly || loading) return Boolean(window.Plotly);
  const ended = (failed) => () => {
    loading.remove();
    loading = null;
    byId("no-charts").hidden = !failed;
    if (!failed) onLoad();
  };
  loading = Object.assign(document.createElement("script"), { src: "assets/plotly.min.js", onload: ended(false), onerror: ended(true) });
  document.head.append(loading);
  return false;
}

// On a touch screen a swipe must scroll the page, so nothing zooms.
const canDrag = () => !matchMedia("(pointer: coarse)").matches;

const axis = (extra) => ({
  gridcolor: colour("line"), zerolinecolor: colour("line"), fixedrange: true, automargin: true, ...extra,
});
const timeAxis = (extra) => axis({
  type: "date", showgrid: false, nticks: 4, tickangle: 0, tickformatstops: DATE_FORMATS, hoverformat: "%a %-d %b %Y, %H:%M:%S", ...extra,
});

function draw(id, traces, layout) {
  const common = {
    paper_bgcolor: "transparent",
    plot_bgcolor: "transparent",
    font: { color: colour("quiet"), family: "system-ui, sans-serif", size: 11 },
    margin: { l: 8, r: 8, t: 28, b: 8, pad: 5 },
    legend: { orientation: "h", x: 0, yref: "container", y: 0.99, yanchor: "top", traceorder: "normal" },
    hovermode: "x unified",
    hoverlabel: { bgcolor: colour("page"), bordercolor: colour("line"), font: { color: colour("text") } },
    showlegend: true,
    dragmode: canDrag() && "zoom",
  };
  const options = { displayModeBar: false, responsive: true, doubleClick: false, showTips: false };
  Plotly.react(id, traces, { ...common, ...layout }, options);
}

// Runs of neighbouring intervals that are stale.
function staleBands(rows, stepS, onAxis) {
  const runs = [];
  for (const row of rows.filter((row) => !isFresh(row))) {
    if (runs.at(-1)?.last.interval === row.interval - 1) runs.at(-1).last = row;
    else runs.push({ first: row, last: row });
  }
  const band = { type: "rect", yref: "paper", y0: 0, y1: 1, layer: "below", line: { color: colour("bad"), width: 1 } };
  return runs.map(({ first, last }) => ({
    ...band, x0: onAxis(first.gate_closed_at), x1: onAxis(last.gate_closed_at + stepS), fillcolor: colour("bad"), opacity: 0.45,
  }));
}

// Returns a function that draws one chart over these rows. Each is drawn from its gate to the next. The axis keeps
// the last row's offset from UTC throughout, so that no hour is drawn over another when the clocks go back.
function overTime(rows, periodS, zoom) {
  const [from, to] = [rows[0].gate_closed_at, rows.at(-1).gate_closed_at];
  const stepS = periodS ?? ((to - from) / rows.length || 1);
  const onAxis = (at) => localTime(at, offsetS(to));
  const x = rows.map((row) => onAxis(row.gate_closed_at + stepS / 2));
  const shapes = staleBands(rows, stepS, onAxis);
  const seconds = (text) => new Date(`${text.length > 10 ? text.replace(" ", "T") : `${text}T00:00`}Z`) / 1000 - offsetS(to);
  // This line can't be seen. It puts the interval's number under the pointer.
  const numbers = {
    y: rows.map(() => 0), yaxis: "y3", mode: "lines", line: { width: 0 }, showlegend: false,
    customdata: rows.map((row) => row.interval), hovertemplate: "interval %{customdata:,}<extra></extra>",
  };
  const yaxis3 = { overlaying: "y", visible: false, fixedrange: true };
  return (id, traces, layout) => {
    const xaxis = timeAxis({ fixedrange: !canDrag(), range: [onAxis(from), onAxis(to + stepS)] });
    draw(id, [...traces, numbers].map((trace) => ({ x, ...trace })), { xaxis, yaxis3, shapes, ...layout });
    const chart = byId(id);
    chart.removeAllListeners("plotly_relayout").removeAllListeners("plotly_doubleclick");
    chart.on("plotly_doubleclick", () => zoom());
    chart.on("plotly_relayout", (moved) => {
      if (moved["xaxis.range[0]"] && moved["xaxis.range[1]"]) zoom(seconds(moved["xaxis.range[0]"]), seconds(moved["xaxis.range[1]"]));
    });
  };
}

const steps = (name, y, tint, style) => ({
  name, y, mode: "lines", line: { color: colour(tint), width: 1.5, shape: "hvh", ...style },
});
// Markers keep a fresh interval between two stale ones in sight.
function line(name, y, tint, extra) {
  const isAlone = (_, index) => (y[index - 1] ?? y[index + 1] ?? null) === null;
  const marker = { color: colour(tint), opacity: 1, line: { width: 0 }, size: y.map((...each) => (isAlone(...each) ? 5 : 0)) };
  const mode = y.some((value, index) => value !== null && isAlone(value, index)) ? "lines+markers" : "lines";
  return { ...steps(name, y, tint, { width: 2 }), mode, marker, ...extra };
}
// The outline closes the hairline gaps between bars, which shimmer when there are hundreds.
const solid = (tint) => ({ color: colour(tint), line: { color: colour(tint), width: 1 } });
const whenFresh = (rows, value) => rows.map((row) => (isFresh(row) ? value(row) : null));
const hasAny = (trace) => trace.y.some((value) => value !== null);

// The prices that are not spikes.
function usualRange(prices) {
  const usual = median(prices);
  const reach = SPIKE * Math.max(LEAST_USUAL, Math.abs(usual), median(prices.map((price) => Math.abs(price - usual))));
  const kept = prices.filter((price) => Math.abs(price - usual) <= reach);
  return [Math.min(...kept), Math.max(...kept)];
}

// A spike is a triangle at the edge, and the furthest on each side has its price beside it.
function spikes(prices, isBeyond, edge, symbol, textposition) {
  const furthest = prices.toSorted((a, b) => Math.abs(b - edge) - Math.abs(a - edge)).find(isBeyond);
  const at = prices.indexOf(furthest);
  return {
    name: "off the scale",
    y: prices.map((price) => (isBeyond(price) ? edge : null)),
    customdata: prices,
    text: prices.map((price, index) => (index === at ? number(price) : "")),
    textposition: `${textposition} ${at > prices.length / 2 ? "left" : "right"}`,
    textfont: { color: colour("warn") },
    hovertemplate: "%{customdata:,.2f}",
    mode: "markers+text",
    marker: { color: colour("warn"), symbol, size: 9 },
    cliponaxis: false,
    showlegend: false,
  };
}

function drawPrice(chart, rows, wholeRange) {
  const prices = rows.map((row) => row.price);
  const wholesale = rows.map((row) => (row.limit_kw || row.export_limit_kw ? row.wholesale_price : null));
  const held = {
    name: "held while stale",
    y: rows.map((row) => (isFresh(row) ? null : row.price)),
    text: rows.map((row) => row.reason),
    hovertemplate: "%{y:,.2f} (%{text})",
    mode: "markers",
    marker: { color: colour("bad"), symbol: "x", size: 7 },
  };
  const traces = [steps("wholesale", wholesale, "quiet", { dash: "dot" }), line("clearing", whenFresh(rows, (row) => row.price), "good"), held];
  const yaxis = axis({ hoverformat: ",.2f" });
  const known = [...prices, ...wholesale].filter((price) => price !== null);
  if (known.length && !wholeRange) {
    const [low, high] = usualRange(known);
    const margin = Math.max(0.12 * (high - low), 5);
    yaxis.range = [low - margin, high + margin];
    traces.push(spikes(prices, (price) => price !== null && price > high, high + margin, "triangle-up", "bottom"));
    traces.push(spikes(prices, (price) => price !== null && price < low, low - margin, "triangle-down", "top"));
  }
  chart("price-chart", traces.filter(hasAny), { yaxis });
}

// The next record's residual is this interval's reading, less what this record scheduled.
function metered(row, next) {
  const isKnown = isFresh(row) && row.net_kw !== null && next?.meter_stale === false;
  return isKnown ? next.residual_kw + row.net_kw : null;
}

function drawImport(chart, rows) {
  const mostKw = largest(rows.map((row) => row.import_kw ?? 0));
  const unit = powerUnit(mostKw);
  const scaled = (values) => values.map((kw) => (kw === null ? null : kw / unit.kw));
  const near = (kw) => (kw !== null && Math.abs(kw) <= FAR_LIMIT * mostKw ? kw : null);
  const exports = rows.some((row) => row.import_kw < 0);
  const traces = [
    steps("metered", scaled(rows.map((row, index) => (row.limit_kw ? metered(row, rows[index + 1]) : null))), "text", { width: 1 }),
    line("scheduled", scaled(whenFresh(rows, (row) => row.import_kw)), "blue"),
    steps("nominated", scaled(rows.map((row) => row.nominated_kw)), "good", { dash: "dot" }),
    steps("target", scaled(rows.map((row) => near(row.target_kw))), "warn", { dash: "dash" }),
    steps("limit", scaled(rows.map((row) => near(row.limit_kw))), "bad"),
    { ...steps("export limit", scaled(rows.map((row) => (exports ? near(-row.export_limit_kw) : null))), "bad"), showlegend: false },
  ];
  chart("import-chart", traces.filter(hasAny), { yaxis: axis({ ticksuffix: ` ${unit.name}`, hoverformat: ",.2f", rangemode: "tozero" }) });
}

function drawTotals(chart, rows) {
  const unit = powerUnit(largest(rows.flatMap((row) => [row.homes_kw, row.generators_kw, row.residual_kw ?? 0])));
  const traces = [
    { type: "bar", name: "generators", marker: solid("dusk"), y: whenFresh(rows, (row) => -row.generators_kw / unit.kw) },
    line("homes, net", whenFresh(rows, (row) => row.homes_kw / unit.kw), "blue"),
    steps("residual", rows.map((row) => (row.limit_kw ? row.residual_kw / unit.kw : null)), "quiet"),
  ];
  const yaxis = axis({ ticksuffix: ` ${unit.name}`, hoverformat: ",.2f", rangemode: "tozero" });
  chart("totals-chart", traces.filter(hasAny), { yaxis, bargap: 0 });
}

function drawParticipation(chart, rows) {
  const unit = powerUnit(largest(rows.map((row) => row.unscheduled_kw ?? 0)));
  const left = { type: "bar", name: "homes left out", marker: solid("navy") };
  const traces = [
    { ...left, y: rows.map((row) => row.homes_left_out) },
    line("their load", whenFresh(rows, (row) => row.unscheduled_kw / unit.kw), "warn", { yaxis: "y2" }),
  ];
  const second = { overlaying: "y", side: "right", showgrid: false, zeroline: false, tickmode: "auto" };
  chart("participation-chart", traces, {
    yaxis: axis({ rangemode: "nonnegative" }),
    yaxis2: axis({ ...second, rangemode: "tozero", ticksuffix: ` ${unit.name}`, hoverformat: ",.2f" }),
  });
}

function drawClearing(chart, rows, deadlineS) {
  const dots = (name, y, tint, size) => ({
    name, y, mode: "markers", marker: { color: colour(tint), size }, hovertemplate: "%{y:.2f} s",
  });
  const deadline = steps(`deadline, ${number(deadlineS)} s`, rows.map(() => deadlineS), "bad", { dash: "dash" });
  const traces = [
    dots("committed", rows.map((row) => row.commit_s), "violet", 6),
    dots("all acted", rows.map((row) => row.clearing_s), "good", 4),
    { ...deadline, hoverinfo: "skip" },
  ];
  const tickvals = [0.01, 0.03, 0.1, 0.3, 1, 3, 10, 30, 100, 300, 1000, 3000];
  const yaxis = axis({ type: "log", tickvals, ticktext: tickvals.map((value) => `${value} s`) });
  chart("clearing-chart", traces.filter(hasAny), { yaxis });
}

// A chart takes its size from its panel, so the panel must be in sight before it is drawn.
function reveal(id, shown) {
  byId(id).parentNode.hidden = !shown;
  return shown;
}

export function drawHistory(rows, { period_s, deadline_s }, wholeRange, zoom) {
  if (!window.Plotly) return;
  const chart = overTime(rows, period_s, zoom);
  if (reveal("import-chart", rows.some((row) => row.import_kw !== null))) drawImport(chart, rows);
  drawPrice(chart, rows, wholeRange);
  drawTotals(chart, rows);
  drawParticipation(chart, rows);
  drawClearing(chart, rows, deadline_s);
}

export function drawForecast(hours) {
  if (!reveal("forecast-chart", hours.length > 0)) return;
  const prices = hours.map((hour) => hour.price);
  const [low, high] = usualRange(prices);
  const bars = {
    type: "bar",
    x: hours.map((hour) => localTime(hour.starts_at, offsetS(hours[0].starts_at))),
    y: prices,
    width: hours.map((hour) => 900 * (hour.ends_at - hour.starts_at)),
    offset: 0,
    text: prices.map((price) => (price < low || price > high ? number(price) : "")),
    textposition: "inside",
    insidetextanchor: "start",
    constraintext: "none",
    textangle: -90,
    marker: { color: prices.map((price) => colour(price < low || price > high ? "warn" : "navy")) },
    hovertemplate: "%{y:,}<extra></extra>",
  };
  const range = [Math.min(0, 1.15 * low), Math.max(1, 1.15 * high)];
  draw("forecast-chart", [bars], { xaxis: timeAxis(), yaxis: axis({ range }), showlegend: false });
}

export function drawPlan(periods) {
  if (!window.Plotly || !periods.length) return;
  const unit = powerUnit(largest(periods.map((period) => period.import_kw)));
  const bars = {
    type: "bar",
    x: periods.map((period) => localTime(period.starts_at, offsetS(periods[0].starts_at))),
    y: periods.map((period) => period.import_kw / unit.kw),
    width: periods.map((period) => 900 * (period.ends_at - period.starts_at)),
    offset: 0,
    marker: { color: colour("navy") },
    hovertemplate: `%{y:,.2f} ${unit.name}<extra></extra>`,
  };
  draw("plan-chart", [bars], { xaxis: timeAxis(), yaxis: axis({ ticksuffix: ` ${unit.name}`, rangemode: "tozero" }), showlegend: false });
}

// Plotly reads a few tags in a label.
const plain = (text) => text.replaceAll("&", "&amp;").replaceAll("<", "&lt;");

export function drawGenerators(schedule) {
  const ranked = Object.entries(schedule.generators).sort((a, b) => a[1] - b[1]);
  const wasDrawn = Boolean(byId("generators-chart").data); // then it stays, or the controls would move
  if (!reveal("generators-chart", wasDrawn || ranked.length > 0)) return;
  const unit = powerUnit(largest(ranked.map(([, kw]) => kw)));
  const names = ranked.map(([agent]) => plain(nameOf("generator", agent)));
  const bars = {
    type: "bar",
    y: ranked.map(([, kw]) => -kw / unit.kw),
    customdata: names,
    hovertemplate: `%{customdata}: %{y:,.2f} ${unit.name}<extra></extra>`,
    marker: { color: colour(isFresh(schedule) ? "violet" : "quiet") },
  };
  const labels = names.length <= 12 ? { tickvals: [...names.keys()], ticktext: names } : { showticklabels: false, title: { text: "by output; point at one for its name" } };
  draw("generators-chart", [bars], {
    xaxis: axis({ showgrid: false, zeroline: false, ...labels }),
    yaxis: axis({ ticksuffix: ` ${unit.name}`, rangemode: "nonnegative" }),
    hovermode: "closest",
    showlegend: false,
  });
}
