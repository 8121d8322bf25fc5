import { svg } from "./dom.js";
import { number } from "./format.js";

const SIZE = 100;

/** An area plot from zero. `points` are pairs of a time and a value. */
export function plot(label, points) {
  const peak = peakOf(points);
  const start = points[0]?.[0];
  const span = points.at(-1)?.[0] - start || 1;
  const line = points
    .map(([at, value]) => `${((at - start) / span) * SIZE},${SIZE - (value / (peak || 1)) * SIZE}`)
    .join(" ");
  return svg(
    "svg",
    {
      class: "plot",
      viewBox: `0 0 ${SIZE} ${SIZE}`,
      preserveAspectRatio: "none",
      role: "img",
      "aria-label": `${label}, peak ${number(peak)}`,
    },
    points.length > 1 && [
      svg("polygon", { points: `0,${SIZE} ${line} ${SIZE},${SIZE}` }),
      svg("polyline", { points: line }),
    ],
  );
}

export const peakOf = (points) => Math.max(0, ...points.map(([, value]) => value));
