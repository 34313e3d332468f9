-- Adds a row for each key whose value in the snapshot does not follow from the copied changes. It runs once, when every
-- stream has passed the snapshots. Each omitted commit precedes them, so these rows stand for all of those.

INSERT INTO counter_changes (commit_time, counter, key, delta)
SELECT coalesce((SELECT max(last_omitted_time) FROM streams), (SELECT counter_snapshot_time FROM copy_state)),
       counter, key, sum(amount)
FROM (
    SELECT counter, key, amount FROM counter_snapshot
    UNION ALL
    SELECT counter, key, -delta FROM counter_changes WHERE commit_time <= (SELECT counter_snapshot_time FROM copy_state)
) AS terms
GROUP BY counter, key
HAVING sum(amount) <> 0;

INSERT INTO map_changes (commit_time, map, key, value)
SELECT greatest(coalesce((SELECT max(last_omitted_time) FROM streams), (SELECT map_snapshot_time FROM copy_state)),
                latest.commit_time + interval '1 microsecond'),
       map, key, map_snapshot.value
FROM map_snapshot
FULL JOIN (
    SELECT DISTINCT ON (map, key) map, key, value, commit_time
    FROM map_changes
    WHERE commit_time <= (SELECT map_snapshot_time FROM copy_state)
    ORDER BY map, key, commit_time DESC, transaction_id DESC
) AS latest USING (map, key)
WHERE map_snapshot.value IS DISTINCT FROM latest.value;

DROP TABLE counter_snapshot, map_snapshot;
