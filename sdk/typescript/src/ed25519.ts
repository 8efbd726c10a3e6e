// Node's own Ed25519 is over ten times as quick as JavaScript's, which a browser must make do with.
import { ed25519 } from "@noble/curves/ed25519.js";
import { base64urlnopad } from "@scure/base";

const native = globalThis.process?.getBuiltinModule?.("node:crypto");

const jwkOf = (publicKey: Uint8Array) => ({ kty: "OKP", crv: "Ed25519", x: base64urlnopad.encode(publicKey) });

export function keyFromSeed(seed: Uint8Array): { publicKey: Uint8Array; sign: (message: Uint8Array) => Uint8Array } {
  const publicKey = ed25519.getPublicKey(seed);
  if (!native) return { publicKey, sign: (message) => ed25519.sign(message, seed) };
  const key = native.createPrivateKey({ format: "jwk", key: { ...jwkOf(publicKey), d: base64urlnopad.encode(seed) } });
  return { publicKey, sign: (message) => new Uint8Array(native.sign(null, message, key)) };
}

/** Follows ZIP 215, as the chain does. That accepts all that Node does and a few more, so only Node's yes is taken. */
export function verify(signature: Uint8Array, message: Uint8Array, publicKey: Uint8Array): boolean {
  return (
    native?.verify(null, message, { format: "jwk", key: jwkOf(publicKey) }, signature) ||
    ed25519.verify(signature, message, publicKey, { zip215: true })
  );
}

/** Whether the holder of a secret, and nobody else, can sign for a key. For a point of small order anyone can. */
export function canSign(publicKey: Uint8Array): boolean {
  try {
    return !ed25519.Point.fromBytes(publicKey, true).isSmallOrder();
  } catch {
    return false;
  }
}
