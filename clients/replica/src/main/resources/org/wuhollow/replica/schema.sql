CREATE SCHEMA IF NOT EXISTS wuhollow;

-- Exactly one row, which changes in the same transaction as all other tables.
CREATE TABLE wuhollow.replica (
  format_version integer NOT NULL,
  network_id text NOT NULL,
  organization_id integer NOT NULL,
  organization text NOT NULL,
  start_height bigint NOT NULL,
  height bigint NOT NULL,
  block_time timestamptz,
  ledger_height bigint NOT NULL,
  updated_at timestamptz NOT NULL
);
CREATE UNIQUE INDEX ON wuhollow.replica ((true));

-- The record types from which each contract's tables were derived.
CREATE TABLE wuhollow.contracts (
  contract text PRIMARY KEY,
  version integer NOT NULL,
  record_types bytea NOT NULL
);

-- The keys that must still be read from the state at the replica's height. A prefix is in UTF-8.
CREATE TABLE wuhollow.pending_loads (
  contract text,
  key_prefix bytea,
  page_cursor text NOT NULL,
  PRIMARY KEY (contract, key_prefix)
);

CREATE TABLE wuhollow.transactions (
  height bigint,
  transaction_index integer,
  block_time timestamptz NOT NULL,
  transaction_id text COLLATE "C" NOT NULL,
  organization text COLLATE "C" NOT NULL,
  identity text COLLATE "C" NOT NULL,
  reference text COLLATE "C",
  contract text COLLATE "C",
  function text COLLATE "C",
  arguments jsonb,
  result jsonb,
  result_bytes bytea,
  PRIMARY KEY (height, transaction_index)
);
CREATE INDEX ON wuhollow.transactions USING brin (block_time);
CREATE INDEX ON wuhollow.transactions USING hash (transaction_id);

CREATE TABLE wuhollow.operations (
  height bigint,
  transaction_index integer,
  call_index integer,
  operation_index integer NOT NULL,
  is_nested boolean NOT NULL,
  contract text COLLATE "C" NOT NULL,
  function text COLLATE "C" NOT NULL,
  arguments jsonb NOT NULL,
  result jsonb,
  result_bytes bytea,
  PRIMARY KEY (height, transaction_index, call_index)
);

CREATE TABLE wuhollow.contract_events (
  height bigint,
  transaction_index integer,
  event_index integer,
  contract text COLLATE "C" NOT NULL,
  name text COLLATE "C" NOT NULL,
  payload jsonb,
  payload_bytes bytea,
  PRIMARY KEY (height, transaction_index, event_index)
);
