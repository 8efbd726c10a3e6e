// The API's shapes, under short names. schema.ts is generated from the node's OpenAPI description.
import type { components } from "./schema.js";

type Schemas = components["schemas"];

export type Account = Schemas["Account"];
export type BalanceProof = Schemas["BalanceProof"];
export type BatchEvent = Schemas["BatchEvent"];
export type BlockRef = Schemas["BlockRef"];
export type Eras = Schemas["Eras"];
export type FinalityAnswer = Schemas["Finality"];
export type Feed = Schemas["Feed"];
export type FeedEntry = Schemas["FeedEntry"];
export type Grant = Schemas["Grant"];
export type Grants = Schemas["Grants"];
export type GrantStatus = Schemas["GrantStatus"];
export type Hold = Schemas["Hold"];
export type Holds = Schemas["Holds"];
export type Movement = Schemas["Movement"];
export type Problem = Schemas["Problem"];
export type Receipt = Schemas["Receipt"];
export type Status = Schemas["Status"];
export type Step = Schemas["Step"];
export type Transfer = Schemas["Transfer"];
export type TransferStatus = Schemas["TransferStatus"];
