const FILE_MIB = 16;

/**
 * Reads the file that a field holds. No event says reliably that the file has been saved again, or
 * chosen again under the same name, so `isUnchanged` compares the bytes themselves.
 */
export async function readChosen(field) {
  const [file] = field.files;
  if (file.size > FILE_MIB << 20)
    throw new Error(
      `The console takes files of up to ${FILE_MIB} MiB. Split it, or use cenotaph erase --file.`,
    );
  const first = await bytesOf(field);
  if (!first)
    throw new Error(`${file.name} has changed, or can no longer be read. Choose it again.`);
  async function isUnchanged() {
    const now = await bytesOf(field);
    return now?.length === first.length && now.every((byte, i) => byte === first[i]);
  }
  return { content: new Blob([first]), isUnchanged };
}

/** A browser refuses to read a file that has changed since it was chosen. That empties the field. */
async function bytesOf(field) {
  try {
    return new Uint8Array(await field.files[0].arrayBuffer());
  } catch {
    field.value = "";
    return null;
  }
}
