// What the wallet's own domain says of the network. `larchmont wallet` writes the two files.
import { Client, type NetworkFile } from "../src/index.js";

/** A balance or a list may rest on a block of this age, and so comes at once. No payment is judged by either. */
const DISPLAY_AGE_MS = 30_000;

export interface Site {
  client: Client;
  /** Makes a client whose reads wait for a fresh block, for a figure that is to be signed. */
  freshClient(): Client;
  chainId: string;
  network: NetworkFile;
}

async function read(name: string): Promise<string> {
  const response = await fetch(name, { cache: "no-cache", redirect: "error" });
  if (!response.ok) throw new Error(`${name} is missing`);
  return response.text();
}

export async function openSite(): Promise<Site> {
  const [settings, published] = await Promise.all([read("settings.json"), read("checkpoint.json")]);
  const { nodes, chain_id: chainId, beacon_id: beaconId, network } = JSON.parse(settings);
  const place = `checkpoint/${beaconId}`;
  const checkpoint = {
    // The site's serves a new browser, or one that has been away for weeks. Otherwise the browser has come further by itself.
    load: () => [localStorage.getItem(place), published].sort((a, b) => slotOf(b) - slotOf(a))[0],
    save: (text: string) => localStorage.setItem(place, text),
  };
  const connect = (maxAgeMs = 0) => new Client({ nodes, network, chainId, checkpoint, maxAgeMs });
  return { client: connect(DISPLAY_AGE_MS), freshClient: connect, chainId, network };
}

const slotOf = (checkpoint: string | null): number => (checkpoint ? JSON.parse(checkpoint).slot : -1);
