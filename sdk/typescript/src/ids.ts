export const isId = (text: string) => /^[!-~]{1,128}$/.test(text);

/** Returns a subject id or a row key, or throws a RangeError. */
export function checked(text: unknown): string {
  if (typeof text !== "string" || !isId(text)) {
    throw new RangeError("An id is a string of 1 to 128 printable ASCII characters with no space");
  }
  return text;
}

/** An id as one segment of a path. Dots are escaped too, since ".." is a valid id. */
export function segment(text: string): string {
  return encodeURIComponent(checked(text)).replaceAll(".", "%2E");
}
