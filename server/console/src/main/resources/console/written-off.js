import { moment } from "./format.js";

/**
 * What is known of a disk that erasures no longer wait for.
 *
 * @param {WrittenOffDisk} writtenOffDisk
 */
export function writtenOffWords({ node, shard, by, at, reason, wiped_at, destroyed }) {
  const unwiped = destroyed
    ? `${destroyed.by} stated that it was destroyed (${destroyed.reason}), which is not checked.`
    : "It is not checked, and may still hold data.";
  return [
    `The disk of ${node} with shard ${shard} was written off by ${by} at `,
    moment(at),
    ` (${reason}). `,
    wiped_at ? ["The node reported at ", moment(wiped_at), " that it had wiped it."] : unwiped,
  ];
}

export const writtenOffNodes = ({ written_off_disks }) => [
  ...new Set(written_off_disks.map((disk) => disk.node)),
];
