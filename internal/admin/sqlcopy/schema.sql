-- The objects of a copy, in the schema that search_path names. docs/sql.md describes them for users.

-- No key contains a group, because the home of an ID may change. An ID may commit more than once, at distinct times.
CREATE TABLE outcomes (
    transaction_id text COLLATE "C" NOT NULL,
    commit_time    timestamptz,
    start_time     timestamptz NOT NULL,
    end_time       timestamptz NOT NULL,
    status         text NOT NULL,
    program        text NOT NULL,
    deployment     text NOT NULL,
    input          jsonb,
    result         jsonb,
    error_code     text,
    error_message  text,
    labels         jsonb,
    sent_requests  jsonb,
    follow_up_id   text COLLATE "C",
    -- Null in the last outcome of a transaction. Otherwise the ID of the audit of a stage that has continued.
    stage_id       text COLLATE "C",
    UNIQUE NULLS NOT DISTINCT (transaction_id, commit_time)
);
CREATE INDEX ON outcomes USING brin (end_time) WITH (autosummarize = on);
CREATE INDEX ON outcomes USING gin (labels jsonb_path_ops) WHERE labels IS NOT NULL;

-- In these two tables, a row without a transaction_id is from opening.sql.
CREATE TABLE counter_changes (
    transaction_id text COLLATE "C",
    commit_time    timestamptz NOT NULL,
    counter        text COLLATE "C" NOT NULL,
    key            text COLLATE "C" NOT NULL,
    delta          bigint NOT NULL
);
CREATE INDEX ON counter_changes (key, counter, commit_time);
CREATE INDEX ON counter_changes (transaction_id);

CREATE TABLE map_changes (
    transaction_id text COLLATE "C",
    commit_time    timestamptz NOT NULL,
    map            text COLLATE "C" NOT NULL,
    key            text COLLATE "C" NOT NULL,
    value          jsonb
);
CREATE INDEX ON map_changes (map, key, commit_time);
CREATE INDEX ON map_changes (transaction_id);

CREATE TABLE interventions (
    transaction_id  text COLLATE "C" NOT NULL,
    time            timestamptz NOT NULL,
    action          text NOT NULL,
    subject         text,
    idempotency_key text
);
CREATE INDEX ON interventions (transaction_id);

-- copy_state has one row.
CREATE TABLE copy_state (
    schema_version        integer PRIMARY KEY,
    cluster_id            text NOT NULL,
    counter_snapshot_time timestamptz NOT NULL,
    map_snapshot_time     timestamptz NOT NULL,
    has_opening_rows      boolean NOT NULL DEFAULT false,
    -- A random number that identifies the only exporter that may write.
    claim                 bigint
);

-- A row of streams changes in the same transaction that inserts the outcomes before its cursor.
CREATE TABLE streams (
    group_number      integer PRIMARY KEY,
    cursor            bigint NOT NULL,
    watermark         timestamptz NOT NULL,
    -- No outcome of this stream that the copy lacks has ended or committed after this time.
    last_omitted_time timestamptz
);

-- opening.sql drops these two tables.
CREATE TABLE counter_snapshot (counter text COLLATE "C", key text COLLATE "C", amount bigint);
CREATE TABLE map_snapshot (map text COLLATE "C", key text COLLATE "C", value jsonb);

CREATE VIEW progress AS
SELECT coalesce(max(last_omitted_time), '-infinity') AS complete_after,
       CASE WHEN (SELECT has_opening_rows FROM copy_state) THEN min(watermark) END AS watermark
FROM streams;

CREATE VIEW balances AS
SELECT counter, key, sum(delta)::bigint AS amount
FROM counter_changes
WHERE commit_time < (SELECT watermark FROM progress)
GROUP BY counter, key
HAVING sum(delta) <> 0;

CREATE VIEW map_entries AS
SELECT map, key, value
FROM (
    SELECT DISTINCT ON (map, key) map, key, value
    FROM map_changes
    WHERE commit_time < (SELECT watermark FROM progress)
    ORDER BY map, key, commit_time DESC, transaction_id DESC
) AS latest
WHERE value IS NOT NULL;

CREATE FUNCTION require_complete(checked_time timestamptz) RETURNS void
LANGUAGE plpgsql STABLE SET search_path FROM CURRENT AS $$
DECLARE
    covered progress;
BEGIN
    SELECT * INTO covered FROM progress;
    IF (checked_time > covered.complete_after AND checked_time <= covered.watermark) IS NOT TRUE THEN
        RAISE EXCEPTION 'the copy does not cover %: complete_after is % and watermark is %',
            checked_time, covered.complete_after, covered.watermark;
    END IF;
END
$$;

CREATE FUNCTION get_balances(counter_name text, before_time timestamptz) RETURNS TABLE (key text, amount bigint)
LANGUAGE sql STABLE SET search_path FROM CURRENT AS $$
    SELECT require_complete(before_time);
    SELECT key, sum(delta)::bigint
    FROM counter_changes
    WHERE counter = counter_name AND commit_time < before_time
    GROUP BY key
    HAVING sum(delta) <> 0;
$$;

CREATE FUNCTION get_statement(counter_name text, account_key text, from_time timestamptz, before_time timestamptz)
RETURNS TABLE (commit_time timestamptz, transaction_id text, program text, delta bigint, balance bigint)
LANGUAGE sql STABLE SET search_path FROM CURRENT AS $$
    SELECT require_complete(from_time), require_complete(before_time);
    SELECT commit_time, transaction_id, program, delta, balance
    FROM (
        SELECT commit_time, transaction_id, delta,
               (sum(delta) OVER (ORDER BY commit_time, transaction_id ROWS UNBOUNDED PRECEDING))::bigint AS balance
        FROM counter_changes
        WHERE counter = counter_name AND key = account_key AND commit_time < before_time
    ) AS changes
    LEFT JOIN outcomes USING (transaction_id, commit_time)
    WHERE commit_time >= from_time
    ORDER BY commit_time, transaction_id;
$$;
