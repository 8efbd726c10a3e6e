// Stands in for your database: JSON files that a crash, or a power cut, leaves either old or new.
import {
  closeSync,
  existsSync,
  fsyncSync,
  linkSync,
  mkdirSync,
  openSync,
  readFileSync,
  renameSync,
  rmSync,
  writeFileSync,
} from "node:fs";
import { dirname } from "node:path";

export function load(path) {
  const text = read(path);
  return text === undefined ? undefined : JSON.parse(text);
}

export function store(path, value) {
  write(path, JSON.stringify(value));
}

/** Stores a value unless the file is there, even if another process has only just made it. Returns what the file holds. */
export function storeOnce(path, value) {
  try {
    write(path, JSON.stringify(value), linkSync);
  } catch (error) {
    if (error.code !== "EEXIST") throw error;
  }
  return JSON.parse(read(path));
}

/** Keeps a client's checkpoint in a file, of the kind that `larchmont receipt checkpoint` writes. */
export function checkpointAt(path) {
  return { load: () => read(path), save: (text) => write(path, text) };
}

/** Only a missing file is nothing. One that cannot be read just now may be an order that has been paid. */
function read(path) {
  try {
    return readFileSync(path, "utf8");
  } catch (error) {
    if (error.code === "ENOENT") return undefined;
    throw error;
  }
}

function write(path, text, publish = renameSync) {
  makeFolder(dirname(path));
  const draft = `${path}.${process.pid}.draft`;
  writeFileSync(draft, text, { flush: true });
  try {
    publish(draft, path);
  } finally {
    rmSync(draft, { force: true });
  }
  syncFolder(dirname(path));
}

function makeFolder(path) {
  if (existsSync(path)) return;
  makeFolder(dirname(path));
  mkdirSync(path, { recursive: true });
  syncFolder(dirname(path));
}

/** A file's name is part of its folder, so it is on the disk only once the folder is. */
function syncFolder(path) {
  const folder = openSync(path, "r");
  try {
    fsyncSync(folder);
  } finally {
    closeSync(folder);
  }
}
