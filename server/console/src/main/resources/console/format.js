import { h } from "./dom.js";

const DAY_MS = 86_400_000;
/** @type {[Intl.RelativeTimeFormatUnit, number][]} */
const UNITS = [
  ["hour", 3600],
  ["minute", 60],
  ["second", 1],
];
const RELATIVE = new Intl.RelativeTimeFormat("en", { style: "short", numeric: "auto" });

export const number = (n) => n.toLocaleString("en");
export const count = (n, noun) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;

/** "write_refused" as "Write refused". */
export const words = (name) => name[0].toUpperCase() + name.slice(1).replaceAll("_", " ");

/** A time in UTC, as certificates and the audit trail have it. */
export function moment(iso) {
  return iso && h("time", { datetime: iso }, `${iso.slice(0, 10)} ${iso.slice(11, 19)} UTC`);
}

export const hasPassed = (iso) => Date.parse(iso) <= Date.now();

export function relative(iso) {
  return iso
    ? h("time", { datetime: iso, title: iso }, distance(Date.parse(iso), Date.now()))
    : null;
}

/** Days are those of the calendar in UTC, and nothing is rounded up, so no deadline looks later. */
function distance(thenMs, nowMs) {
  if (Math.abs(thenMs - nowMs) >= DAY_MS)
    return RELATIVE.format(Math.floor(thenMs / DAY_MS) - Math.floor(nowMs / DAY_MS), "day");
  const seconds = (thenMs - nowMs) / 1000;
  const [unit, size] = UNITS.find(([, size]) => Math.abs(seconds) >= size) ?? [];
  return unit ? RELATIVE.format(Math.trunc(seconds / size), unit) : "now";
}

/** Seconds in the largest unit that loses nothing. */
export function duration(seconds) {
  const [unit, size] = UNITS.find(([, size]) => seconds % size === 0);
  return count(seconds / size, unit);
}

/** The end, in UTC, of the day that a date field holds. */
export const endOfDay = (date) => (date ? `${date}T23:59:59Z` : undefined);

/** Names a few, and counts the rest. */
export function some(names, most = 3) {
  return (
    names.slice(0, most).join(", ") +
    (names.length > most ? ` and ${names.length - most} more` : "")
  );
}
