// The plots of the last minutes, from the samples that the node keeps.
import { h, svg } from "./dom.js";
import { percent, seconds, span } from "./format.js";

const [width, height, left, top, bottom] = [320, 124, 38, 8, 104];
const spanMinMs = 60_000;

/** Returns the least of 1, 2, 4, 6, 8, 10, 20… that is enough, so that half of it is a round number too. */
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 4, 6, 8, 10].find((factor) => factor * power >= value);
}

/** Splits a series where the node has no measure, since a line across the gap would invent one. */
function runsOf(samples, field, intervalMs) {
  const runs = [];
  let lastMs = -Infinity;
  for (const { time_ms: timeMs, [field]: value } of samples) {
    if (value === undefined) continue;
    if (timeMs - lastMs > 1.5 * intervalMs) runs.push([]);
    runs.at(-1).push([(lastMs = timeMs), value]);
  }
  return runs;
}

const plot = ({ runs, tone, area }, x, y) =>
  svg(
    "g",
    { class: `series ${tone}` },
    runs.map((run) => {
      const line = `M${run.map(([timeMs, value]) => `${x(timeMs)} ${y(value)}`).join("L")}h0`;
      return [
        area && svg("path", { class: "area", d: `${line}V${bottom}H${x(run[0][0])}Z` }),
        svg("path", { class: run.length === 1 ? "line dot" : "line", d: line }),
      ];
    }),
  );

function chart(
  { samples, time_ms: nowMs, interval_ms: intervalMs },
  { id, title, series, text, tick, least, mark, note },
) {
  // A node that has just started has less to show, so the axis grows with its samples.
  const spanMs = Math.max(nowMs - (samples[0]?.time_ms ?? nowMs), spanMinMs);
  const lines = series.map((one) => ({ ...one, runs: runsOf(samples, one.field, intervalMs) }));
  const most = roundUp(Math.max(least, ...lines.flatMap(({ runs }) => runs.flat().map(([, value]) => value))));
  const x = (timeMs) => (width - 3 - ((nowMs - timeMs) / spanMs) * (width - 3 - left)).toFixed(1);
  const y = (value) => (bottom - (value / most) * (bottom - top)).toFixed(1);
  const latest = ({ runs }) => {
    const [timeMs, value] = runs.at(-1)?.at(-1) ?? [];
    return nowMs - timeMs < 3 * intervalMs ? text(value) : "–";
  };

  const grid = [0, most / 2, most].map((value) => [
    svg("path", { class: "grid", d: `M${left} ${y(value)}H${width}` }),
    svg("text", { x: left - 6, y: y(value), dy: 3.5, "text-anchor": "end" }, tick(value)),
  ]);
  // Resting the mouse on a sample tells its values.
  const column = ((width - left) * intervalMs) / spanMs;
  const readings = samples.map((sample) =>
    svg(
      "rect",
      { x: x(sample.time_ms) - column / 2, y: top, width: column, height: bottom - top },
      svg(
        "title",
        {},
        [
          new Date(sample.time_ms).toLocaleTimeString(),
          ...series
            .filter(({ field }) => sample[field] !== undefined)
            .map(({ field, label }) => `${label}: ${text(sample[field])}`),
        ].join("\n"),
      ),
    ),
  );

  const label = `${title} over the last ${span(spanMs)}`;
  return h(
    "section.card.chart",
    { id },
    h("h2", title),
    h(
      "p.readings",
      lines.map((line) => h("span", h("b", latest(line)), h(`span.key.${line.tone}`, line.label))),
    ),
    svg(
      "svg",
      { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": label },
      grid,
      mark && svg("path", { class: "mark", d: `M${left} ${y(mark)}H${width}` }),
      svg("text", { x: left, y: height - 3 }, `${span(spanMs)} ago`),
      svg("text", { x: width, y: height - 3, "text-anchor": "end" }, "now"),
      lines.every(({ runs }) => runs.length === 0) &&
        svg(
          "text",
          { x: (left + width) / 2, y: y(0.25 * most), dy: 3.5, "text-anchor": "middle" },
          "Nothing to measure yet",
        ),
      lines.toReversed().map((line) => plot(line, x, y)),
      readings,
    ),
    h("p.quiet", note),
  );
}

const compact = (value) => value.toLocaleString("en", { notation: "compact" });

export const charts = (activity) => [
  chart(activity, {
    id: "waits",
    title: "Wait for finality",
    least: 1000,
    text: seconds,
    tick: (ms) => `${compact(ms / 1000)} s`,
    series: [
      { field: "wait_p99_ms", label: "p99", tone: "terminal" },
      { field: "wait_median_ms", label: "median", tone: "staked" },
      { field: "finality_ms", label: "slowest block", tone: "mined" },
    ],
    note: "Of payers who waited at this node for an outcome.",
  }),
  chart(activity, {
    id: "rate",
    title: "Transfers",
    least: 2,
    tick: compact,
    text: (rate) => rate.toLocaleString("en", { maximumFractionDigits: rate < 100 ? 1 : 0 }),
    series: [{ field: "per_second", label: "a second", tone: "staked", area: true }],
    note: "As blocks include them, across the network.",
  }),
  chart(activity, {
    id: "online",
    title: "Stake online",
    least: 1,
    mark: 2 / 3,
    text: (share) => percent(share, 1),
    tick: (share) => percent(share, 1),
    series: [{ field: "online_share", label: "seen voting", tone: "staked", area: true }],
    note: "Finality needs two thirds, the dashed line.",
  }),
];
