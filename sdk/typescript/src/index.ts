/**
 * Pay through Larchmont nodes, follow an account, and check receipts, in Node or a browser.
 *
 * - {@link Client.pay} signs once and sends the same bytes until the outcome is proved. Running out
 *   of time is the outcome `unknown`, never an error.
 * - {@link Client.follow} yields each finalized entry once and in order, whichever nodes fail or lie.
 * - {@link Verifier} trusts the network file or a checkpoint, and no node.
 *
 * @module
 */
export { decodeAddress, encodeAddress } from "./address.js";
export type {
  Account,
  BlockRef,
  FeedEntry,
  Grant,
  GrantStatus,
  Hold,
  Movement,
  Problem,
  Receipt,
  Status,
  Step,
  Transfer,
} from "./api.js";
export type { SettleAllOptions } from "./batch.js";
export { awaitedOf, holdsOpenedBy } from "./bundle.js";
export { Client, signOffline, type ClientOptions, type PayOptions, type PayOutcome } from "./client.js";
export { formatAmount, parseAmount } from "./currency.js";
export { fullGrant, inBundles, limitedGrant, mergeSignatures, MONTH_MS, type Allowance } from "./delegate.js";
export { replaceGrant, subscription } from "./delegate.js";
export { HistoryMissingError, InvalidReceiptError, NodeError, UnavailableError } from "./errors.js";
export { NotFreshError, NotRefundableError, NotWholeError, OutsideGrantError } from "./errors.js";
export type { FollowOptions } from "./feed.js";
export { accountOf, grantId, isFull, periodAt } from "./grant.js";
export type { OpenList } from "./grant-status.js";
export { unmarked } from "./mark.js";
export { changeBy, depositsOf, movementsOf } from "./movements.js";
export type { PayAllOptions, Totals } from "./payroll.js";
export type { NetworkFile } from "./receipt/network.js";
export { NewerRulesError, NoValidatorsError, OtherEraError, StaleCheckpointError } from "./errors.js";
export { parseReceipt } from "./receipt/parse.js";
export type { CheckpointStore, VerifierOptions } from "./receipt/trust.js";
export { Verifier, type Proved, type ProveOptions, type Source } from "./receipt/verifier.js";
export type { RecentOptions } from "./recent.js";
export type { RefundOptions, RefundOutcome } from "./refund.js";
export { formatRequest, parseRequest, qrCode, requestLink, type PaymentRequest } from "./request.js";
export { accept, checkRequestedGrant, paidTowards } from "./request-terms.js";
export { unsalted } from "./salt.js";
export type { Found, SearchOptions } from "./search.js";
export type { Outcome, SettleOptions } from "./settle.js";
export { salesOf, steps, type Sale } from "./steps.js";
export type { AwaitOptions, Payment, RequestOutcome } from "./till.js";
export { cosign, marked, signerFromSeed, transferId, type BundleOrder, type Order, type Signer } from "./transfer.js";
