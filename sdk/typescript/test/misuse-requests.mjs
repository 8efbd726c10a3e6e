// Changes the bytes of a request's grant at random. Give it the path of the built SDK.
import assert from "node:assert";
const { accept, encodeAddress, parseRequest } = await import(process.argv[2]);
const [chain, shop] = ["11".repeat(32), Buffer.alloc(32, 7)];
const key = Buffer.from("58" + "66".repeat(31), "hex");
const good = Buffer.concat([Buffer.of(1, 1), Buffer.alloc(16), Buffer.of(2, 0), shop, Buffer.alloc(28), key]);
[5n, 1n, 86_400_000n].forEach((n, i) => good.writeBigUInt64LE(n, 52 + 8 * i));
good.writeUInt32LE(3, 76);
const open = (payee, terms) =>
  accept(parseRequest(chain, `larchmont:${encodeAddress(payee)}?amount=5&chain=${chain}&grant=${terms.toString("hex")}`), encodeAddress(key));
assert.equal(open(shop, good).steps[1].kind, "grant");
let [seed, taken] = [1, 0];
const draw = (n) => (seed = (seed * 48271) % 2147483647) % n;
const fields = [[0, 1], [1, 2], [18, 20], [20, 52], [18, 80], [52, 60], [60, 68], [68, 76], [76, 80], [80, 112]];
for (let i = 0; i < 20_000; i++) {
  const [terms, payee] = [Buffer.from(good), draw(8) ? shop : Buffer.alloc(32)];
  for (let k = 1 + draw(2); k > 0; k--) {
    const [from, to] = fields[draw(fields.length)];
    if (draw(3)) terms[from + draw(to - from)] = draw(256);
    else terms.fill(0, from, to);
  }
  let steps;
  try { steps = open(payee, terms).steps; } catch { continue; }
  const { grant } = steps[1];
  taken++;
  assert(terms.readUInt16LE(18) === 2 && terms.subarray(20, 52).equals(shop) && payee === shop, terms.toString("hex"));
  assert(terms.readBigUInt64LE(68) >= 86_400_000n && BigInt(grant.period_ms) === terms.readBigUInt64LE(68));
  assert(BigInt(grant.limit) === terms.readBigUInt64LE(52) && grant.periods === terms.readUInt32LE(76) && steps.length === 2);
}
console.log(`${taken} of 20,000 were taken, and none was wider than a subscription`);
