// IndexedDB, whose transactions hold across tabs and reach the disk. localStorage promises neither.

export const resultOf = <Result>(request: IDBRequest<Result>) =>
  new Promise<Result>((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });

export class Database {
  private constructor(readonly db: IDBDatabase) {}

  static async open(name: string, ...stores: string[]): Promise<Database> {
    const opening = indexedDB.open(name, 1);
    opening.onupgradeneeded = () => stores.forEach((store) => opening.result.createObjectStore(store));
    return new Database(await resultOf(opening));
  }

  get<Value>(store: string, key: string): Promise<Value | undefined> {
    return resultOf(this.db.transaction(store).objectStore(store).get(key));
  }

  all<Value>(store: string): Promise<Value[]> {
    return resultOf(this.db.transaction(store).objectStore(store).getAll());
  }

  /** Runs `work` while no other tab reads or writes, and returns once that is on the disk. It may await only its own requests. */
  async change<Result>(work: (store: (name: string) => IDBObjectStore) => Result | Promise<Result>): Promise<Result> {
    const transaction = this.db.transaction(Array.from(this.db.objectStoreNames), "readwrite", {
      durability: "strict",
    });
    const done = new Promise((resolve, reject) => {
      transaction.oncomplete = resolve;
      transaction.onabort = () => reject(transaction.error);
    });
    const [result] = await Promise.all([work((name) => transaction.objectStore(name)), done]);
    return result;
  }
}
