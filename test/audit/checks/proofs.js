// docs/receipts.md, up to the BLS signature, which Node cannot check. `commands` has one receipt checked in full.
import { sha256 } from "../protocol.js";

export const HEADER_BYTES = 345;
const BEACON_HEADER_BYTES = 314;

export const hashOfHeader = (header) => sha256("larchmont/header/v1", header);

// part is a field of variable size: from the offset that is stored at one place, up to the next or to the end.
export const part = (struct, at, next) => struct.subarray(struct.readUInt32LE(at), next && struct.readUInt32LE(next));

// rootOf follows a path as RFC 9162, section 2.1.3.2, does.
export function rootOf(item, index, size, path) {
  let [root, at, last] = [sha256("\0", item), index, size - 1];
  for (let i = 0; i < path.length; i += 32, at >>= 1, last >>= 1) {
    const sibling = path.subarray(i, i + 32);
    const isRight = at & 1 || at === last;
    root = isRight ? sha256("\x01", sibling, root) : sha256("\x01", root, sibling);
    while (isRight && at && !(at & 1)) [at, last] = [at >> 1, last >> 1];
  }
  return last === 0 ? root : Buffer.alloc(0);
}

// checkBlockProof follows a block up to the vote that made it final.
export function checkBlockProof(blockProof, facts, expect) {
  const header = blockProof.subarray(0, HEADER_BYTES);
  checkAncestry(hashOfHeader(header), header.readUInt32LE(32), part(blockProof, HEADER_BYTES), facts, expect);
}

// checkAncestry does the same for a block of which only the hash and the height are known.
export function checkAncestry(hash, height, ancestry, facts, expect) {
  const final = ancestry.subarray(0, HEADER_BYTES);
  const [path, finality] = [part(ancestry, HEADER_BYTES, HEADER_BYTES + 4), part(ancestry, HEADER_BYTES + 4)];
  const root = rootOf(hash, height, final.readUInt32LE(32), path);
  expect(hash.equals(hashOfHeader(final)) || root.equals(final.subarray(181, 213)), "its block is under the final one");

  const boundaryAt = 4 + BEACON_HEADER_BYTES;
  const certified = finality.subarray(4, boundaryAt);
  const [vote, boundary] = [part(finality, 0, boundaryAt), part(finality, boundaryAt)];
  const signers = [...vote.subarray(157)]
    .map((byte) => byte.toString(2))
    .join("")
    .replaceAll("0", "").length;
  expect(
    (boundary.length ? boundary : certified).subarray(144, 176).equals(hashOfHeader(final)),
    "the final block is the certified payload",
  );
  expect(
    vote[0] === 2 && vote.subarray(25, 57).equals(sha256("larchmont/beacon-header/v1", certified)),
    "the vote finalizes that header",
  );
  expect(3 * signers >= 2 * facts.asked.validators, "two thirds signed it");
}
