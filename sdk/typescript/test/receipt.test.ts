import { bls12_381 } from "@noble/curves/bls12-381.js";
import assert from "node:assert/strict";
import { test } from "node:test";
import { hash } from "../src/bytes.js";
import { InvalidReceiptError, Verifier, type EraSource, type Receipt } from "../src/index.js";
import { beaconIdOf, chainIdOf } from "../src/receipt/network.js";
import { genesis, receipts } from "./vectors.js";

const { chain_id: chainId, network, eras, valid, invalid } = receipts;
const oldest = valid[0]!;
const newest = valid.at(-1)!;

function sourceOf(proofs: string[], asked: number[] = []): EraSource {
  return { era: async (era, check) => (asked.push(era), check(proofs[era]!)) };
}
const proofs = eras.map(({ proof }) => proof);
const online = () => Verifier.fromNetwork(network, { source: sourceOf(proofs) });
const couldNotCheck = (error: unknown) => !(error instanceof InvalidReceiptError);

function flip(hex: string, byte: number): string {
  const bytes = Buffer.from(hex, "hex");
  bytes[byte]! ^= 1 << (byte % 8);
  return bytes.toString("hex");
}

test("the chain id is the Go implementation's", () => {
  assert.equal(chainIdOf(genesis.network), genesis.chain_id);
  assert.equal(online().chainId, chainId);
});

test("the beacon id is the Go implementation's, and a relaunched beacon chain honours no old receipt", async () => {
  assert.equal(beaconIdOf(genesis.chain_id, genesis.network), genesis.beacon_id);
  const beacon = { ...network.handoff!.beacon!, time_ms: 1 };
  await assert.rejects(Verifier.fromNetwork({ ...network, handoff: { beacon } }).verify(oldest), /did not sign/);
});

test("the Go implementation's true receipts pass in any order, and its false ones do not", async () => {
  const verifier = online();
  assert.ok(valid.length > 0 && invalid.length > 0);
  for (const receipt of [...valid, ...valid.toReversed()]) await verifier.verify(receipt);
  for (const receipt of invalid) await assert.rejects(verifier.verify(receipt), InvalidReceiptError);
});

test("no receipt passes with any one byte of its proof altered", async () => {
  const verifier = online();
  for (const receipt of valid) {
    for (let byte = 0; byte < receipt.proof.length / 2; byte++) {
      const altered = { ...receipt, proof: flip(receipt.proof, byte) };
      await assert.rejects(verifier.verify(altered), InvalidReceiptError, `byte ${byte}`);
    }
  }
});

test("no receipt passes with a field altered, spelt otherwise, or left out", async () => {
  const { transfer, block, proof } = oldest;
  const transfers = [
    ...[{ payer: transfer.payee }, { payee: transfer.payer }, { payee: transfer.payee.toUpperCase() }],
    ...[{ amount: `${transfer.amount}0` }, { amount: `0${transfer.amount}` }, { amount: Number(transfer.amount) }],
    ...[{ fee: "9" }, { expires_at_ms: 1 }, { memo: "ff" }, { reference: flip(transfer.reference, 0) }],
    { signature: flip(transfer.signature, 0) },
  ];
  const blocks = [{ view: "head" }, { height: block.height + 1 }, { time_ms: 1 }, { hash: flip(block.hash, 0) }];
  const changes = [
    ...[{ chain_id: flip(chainId, 0) }, { id: newest.id }, { era: oldest.era + 1 }],
    ...[{ outcome: oldest.outcome === "applied" ? "declined" : "applied" }, { outcome: "paid" }],
    ...[{ proof: `${proof}00` }, { proof: proof.slice(0, -2) }, { proof: "" }, { proof: newest.proof }],
    ...transfers.map((change) => ({ transfer: { ...transfer, ...change } })),
    ...blocks.map((change) => ({ block: { ...block, ...change } })),
    ...Object.keys(oldest).map((field) => ({ [field]: undefined })),
  ];
  for (const change of changes) {
    const altered = { ...oldest, ...change } as Receipt;
    await assert.rejects(online().verify(altered), InvalidReceiptError, JSON.stringify(change));
  }
});

test("a quorum is two thirds of the stake, and not of the heads", async () => {
  const bls = bls12_381.longSignatures;
  const members = ["3", "2", "1"].map((stake) => ({ stake, ...bls.keygen() }));
  const validators = members.map(({ stake, publicKey }) => ({
    stake,
    key: publicKey.toHex(),
    owner: oldest.transfer.payer,
  }));
  const file = { ...network, handoff: { beacon: { ...network.handoff!.beacon!, validators } } };
  const verifier = Verifier.fromNetwork(file);
  const beaconId = Buffer.from(beaconIdOf(chainId, file), "hex");
  const signedBy = (bitmap: number): Receipt => {
    const proof = Buffer.from(oldest.proof, "hex");
    const vote = proof.subarray(proof.readUInt32LE(574) + 320);
    const digest = Buffer.from(hash("larchmont/vote/v1", [beaconId, vote.subarray(0, 57)]), "hex");
    const message = bls.hash(digest, "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_");
    const shares = members.filter((_, i) => (bitmap >> i) & 1).map(({ secretKey }) => bls.sign(message, secretKey));
    vote.set(bls.aggregateSignatures(shares).toBytes(), 57);
    vote[157] = bitmap;
    return { ...oldest, proof: proof.toString("hex") };
  };
  await verifier.verify(signedBy(0b101));
  await assert.rejects(verifier.verify(signedBy(0b110)), /less than two thirds/);
  await assert.rejects(verifier.verify(signedBy(0b1111)), /not a bitmap/);
  await assert.rejects(online().verify(signedBy(0b111)), /did not sign/);
});

test("each era is fetched once, and after that the cache is enough", async () => {
  const asked: number[] = [];
  const cache = new Map<number, string>();
  const verifier = Verifier.fromNetwork(network, { source: sourceOf(proofs, asked), cache });
  await Promise.all([...valid, ...valid].map((receipt) => verifier.verify(receipt)));
  assert.deepEqual(asked, [0, 1]);

  await Verifier.fromNetwork(network, { cache }).verify(newest);
  await assert.rejects(Verifier.fromNetwork(network).verify(newest), /give the verifier a source/);
});

test("a false era proof is neither believed nor cached, and a damaged cache is mended", async () => {
  const cache = new Map<number, string>();
  const inTheSet = proofs[0]!.length / 2 - 1;
  const inTheSignature = 8 + 320 + 100;
  for (const lie of [proofs[1]!, flip(proofs[0]!, inTheSet), flip(proofs[0]!, inTheSignature)]) {
    const source = sourceOf([lie, proofs[1]!]);
    await assert.rejects(Verifier.fromNetwork(network, { source, cache }).verify(newest), couldNotCheck);
    assert.equal(cache.size, 0);

    const damaged = new Map([[0, lie]]);
    await Verifier.fromNetwork(network, { source: sourceOf(proofs), cache: damaged }).verify(newest);
    assert.equal(damaged.get(0), proofs[0]);
  }
});

test("a verifier can start offline from where another reached", async () => {
  const first = online();
  await first.verify(newest);
  const second = Verifier.fromCheckpoint(network, first.checkpoint!);
  await second.verify(newest);
  await assert.rejects(second.verify(oldest), /before the checkpoint/);
});
