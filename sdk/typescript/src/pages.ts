export const PAGE_ROWS = 500;
const PAGE_BYTES = 4 << 20;

/** One page of a service's export, from the answer to a request for PAGE_ROWS. */
export function pageOf(rows: readonly { key: string; value: Uint8Array }[]) {
  let bytes = 0;
  const items = rows
    .filter((row, index) => (bytes += row.key.length + row.value.length) <= PAGE_BYTES || !index)
    .map(({ key, value }) => ({ key, value: Buffer.from(value).toString("base64") }));
  const more = rows.length >= PAGE_ROWS || items.length < rows.length;
  return { items, next: more ? items.at(-1)?.key : null };
}
