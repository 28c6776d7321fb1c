-- Locks the changed tables, and those that a foreign key ties to them. It waits only while it
-- holds none of them, so it is part of no deadlock: if a later one is busy, it lets go, and begins with that.
DO $$
DECLARE
    began timestamptz := clock_timestamp();
    busy regclass;
    next record;
BEGIN
    LOOP
        BEGIN
            PERFORM set_config('lock_timeout', '10s', true);
            FOR next IN
                WITH changed AS (
                    SELECT id FROM twinvol_tables
                    UNION SELECT relid FROM twinvol_tables, pg_partition_tree(id)
                ), tied AS (
                    SELECT id FROM changed
                    UNION SELECT unnest(ARRAY[conrelid, confrelid])::regclass FROM pg_constraint
                    JOIN changed ON id IN (conrelid, confrelid) WHERE contype = 'f'
                ), wanted AS (
                    SELECT id FROM tied
                    UNION SELECT relid FROM tied, pg_partition_tree(id)
                )
                SELECT id FROM wanted ORDER BY id IS DISTINCT FROM busy, id
            LOOP
                busy := next.id;
                -- A weaker mode would let a till lock a row, and then wait for the table.
                EXECUTE format('LOCK TABLE ONLY %s IN EXCLUSIVE MODE%s', next.id,
                    CASE current_setting('lock_timeout') WHEN '1ms' THEN ' NOWAIT' END);
                PERFORM set_config('lock_timeout', '1ms', true);
            END LOOP;
            EXIT;
        EXCEPTION WHEN lock_not_available THEN
            IF clock_timestamp() > began + interval '10 s' THEN
                RAISE EXCEPTION '% stays busy, so nothing was applied; try again', busy;
            END IF;
        END;
    END LOOP;
    PERFORM set_config('lock_timeout', '10s', true);
END $$;
