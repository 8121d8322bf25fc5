/** What the console's forms call the members that the API's errors name. */
const FIELDS = new Map([
  ["subject", "the subject id"],
  ["reason", "the reason"],
  ["name", "the name"],
  ["store", "the store"],
  ["value", "the address"],
  ["due_at", "the due date"],
  ["expires_at", "the last day"],
  ["rows_per_s", "the limit"],
  ["since", "the start"],
  ["until", "the end"],
]);

/** An error of the API, for someone who has filled in a form. */
export function inOperatorsWords({ detail, status, generation }) {
  if (status === 409 && generation)
    return "This subject was erased or reopened since the preview, so nothing was done. Preview them again.";
  if (status === 409 && detail.endsWith("name its generation"))
    return "This subject has been reopened and erased again since, so nothing was done. Open their latest erasure to reopen them.";
  return detail.replace(/"([a-z_]+)"/g, (quoted, name, at) => {
    const field = FIELDS.get(name) ?? quoted;
    return at === 0 ? field[0].toUpperCase() + field.slice(1) : field;
  });
}
