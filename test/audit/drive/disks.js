// What a node's disk holds of the chain.
import fs from "node:fs";

// A disk that is lost or put back takes all of a part's folders with it. One that stayed would let the node catch up with no peer.
export const CHAIN_DIRS = { engine: ["engine", "spare-blocks"], consensus: ["consensus"] };

export const copyIfThere = (from, to) => fs.existsSync(from) && fs.promises.cp(from, to, { recursive: true });
