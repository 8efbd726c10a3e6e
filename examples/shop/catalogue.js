// What the shop sells. Each item shows one thing that a request can ask for.
import { MONTH_MS, subscription } from "@larchmont/sdk";

// Both are addresses. Without one, the item that needs it is not for sale.
const { BILLER, POTTER } = process.env;

/** An item's `ask` turns a sale to the shop, which has a payee and a reference, into its request. */
export const catalogue = new Map(
  [
    { id: "seedling", name: "A larch seedling", offer: "One payment", ask: (sale) => ({ ...sale, amount: "1250" }) },
    POTTER && {
      id: "potted",
      name: "A seedling in a pot",
      offer: "The potter's share goes straight to the potter",
      ask: (sale) => ({ ...sale, amount: "1250", splits: [{ payee: POTTER, amount: "600" }] }),
    },
    BILLER && {
      id: "monthly",
      name: "A seedling every month",
      offer: "A subscription for a year, which you can cancel in your wallet",
      ask: (sale, nowMs) =>
        subscription({ ...sale, amount: "999" }, { keys: [BILLER], start: nowMs, periodMs: MONTH_MS, periods: 11 }),
    },
    {
      id: "spade",
      name: "A spade on loan",
      offer: "A deposit is held for three days",
      ask: (sale, nowMs) => ({
        ...sale,
        amount: "2000",
        expiresMs: nowMs + 86_400_000,
        holdUntilMs: nowMs + 3 * 86_400_000,
      }),
    },
  ]
    .filter(Boolean)
    .map((item) => [item.id, item]),
);
