-- Foreign keys and deferrable unique constraints are checked by triggers, which are off. So this checks the
-- rows that were touched against those that the database has now.
ANALYZE twinvol_rows;
DO $$
DECLARE
    rule record;
    touched text[];
    whole text[];
    side record;
    shape text;
    gone bigint;
BEGIN
    FOR rule IN
        SELECT f.oid, f.contype, ARRAY[f.conrelid, coalesce(nullif(f.confrelid, 0), f.conrelid)] AS ends, k.*
        FROM pg_constraint f, LATERAL (
            SELECT string_agg(format('(r.after).%I', c.attname), ', ') AS new_values,
                string_agg(format('(r.before).%I', c.attname), ', ') AS old_values,
                string_agg(format('o.%I %s (r.after).%I%s', p.attname, sign, c.attname, sorting), ' AND ') AS is_parent,
                string_agg(format('(r.before).%I%s %s o.%I', p.attname, sorting, sign, c.attname), ' AND ') AS is_child,
                string_agg(format('o.%I %s (r.before).%1$I', p.attname, own_sign), ' AND ') AS is_same,
                array_agg(c.attname) AS own_names, array_agg(p.attname) AS their_names
            FROM unnest(f.conkey, coalesce(f.confkey, f.conkey), f.conpfeqop, f.conppeqop) k (own, theirs, equals, own_equals)
            JOIN pg_attribute c ON c.attrelid = f.conrelid AND c.attnum = own
            JOIN pg_attribute p ON p.attrelid = coalesce(nullif(f.confrelid, 0), f.conrelid) AND p.attnum = theirs,
            coalesce((SELECT format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname) FROM pg_operator WHERE oid = equals), '=') sign,
            coalesce((SELECT format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname) FROM pg_operator WHERE oid = own_equals), '=') own_sign,
            coalesce((
                SELECT format(' COLLATE %s.%I', collnamespace::regnamespace, collname) FROM pg_collation
                WHERE oid = p.attcollation AND c.attcollation NOT IN (0, oid)), '') sorting
        ) k
        WHERE f.conparentid = 0 AND (f.contype = 'f' OR (f.contype IN ('p', 'u') AND f.condeferrable))
    LOOP
        -- For the child and the parent: its rows that were touched, or null if there is none, and all its rows.
        FOR side IN
            SELECT place, parts, coalesce(pg_partition_root(id), id::regclass) AS top,
                format('%s%s o', CASE relkind WHEN 'r' THEN 'ONLY ' END, id::regclass) AS all_rows
            FROM unnest(rule.ends) WITH ORDINALITY e (id, place) JOIN pg_class c ON c.oid = id,
                array_append(ARRAY(SELECT relid::oid FROM pg_partition_tree(id)), id) parts
        LOOP
            whole[side.place] := side.all_rows;
            touched[side.place] := NULL;
            CONTINUE WHEN NOT EXISTS (SELECT FROM twinvol_rows WHERE part = ANY (side.parts));
            -- An old value may fail its domain's check. So the key is read without domains, and the rest as text.
            shape := format('twinvol_shape_%s_%s', rule.oid, side.place);
            EXECUTE format('CREATE TEMP TABLE %s (%s) ON COMMIT DROP', shape, (
                WITH RECURSIVE kinds (number, kind) AS (
                    SELECT attnum, atttypid FROM pg_attribute WHERE attrelid = side.top
                        AND attname = ANY (CASE side.place WHEN 1 THEN rule.own_names ELSE rule.their_names END)
                    UNION ALL SELECT number, typbasetype FROM kinds JOIN pg_type y ON y.oid = kind WHERE typtype = 'd'
                )
                SELECT string_agg(format('%I %s', attname, coalesce((
                    SELECT format_type(kind, -1) || coalesce((
                        SELECT format(' COLLATE %s.%I', collnamespace::regnamespace, collname) FROM pg_collation WHERE oid = attcollation), '')
                    FROM kinds JOIN pg_type y ON y.oid = kind WHERE number = attnum AND typtype <> 'd'), 'text')), ', ' ORDER BY attnum)
                FROM pg_attribute WHERE attrelid = side.top AND attnum > 0 AND NOT attisdropped));
            touched[side.place] := format(
                '(SELECT change, before::pg_temp.%s, after::pg_temp.%1$s FROM twinvol_rows WHERE part = ANY (%L) OFFSET 0) r', shape, side.parts);
        END LOOP;
        IF touched[1] IS NOT NULL THEN
            EXECUTE format(
                'INSERT INTO twinvol_guard SELECT %L, change FROM %s WHERE num_nulls(%s) = 0 AND ROW(%3$s)::text <> ROW(%s)::text AND %s',
                CASE rule.contype WHEN 'f' THEN 'orphan' ELSE 'row' END, touched[1], rule.new_values, rule.old_values,
                format(CASE rule.contype WHEN 'f' THEN 'NOT EXISTS (SELECT FROM %s WHERE %s)'
                    ELSE '(SELECT count(*) FROM %s WHERE %s) > 1' END, whole[2], rule.is_parent));
        END IF;
        CONTINUE WHEN touched[2] IS NULL OR rule.contype <> 'f';
        -- A child may have no index, so it is read only if a key has gone. The planner must know how many have, to read it once.
        EXECUTE format(
            'CREATE TEMP TABLE twinvol_gone AS SELECT change, before FROM %s WHERE num_nulls(r.before) = 0 AND NOT EXISTS (SELECT FROM %s WHERE %s)',
            touched[2], whole[2], rule.is_same);
        GET DIAGNOSTICS gone = ROW_COUNT;
        IF gone > 0 THEN
            ANALYZE twinvol_gone (change);
            EXECUTE format('INSERT INTO twinvol_guard SELECT DISTINCT ''needed'', r.change FROM twinvol_gone r JOIN %s ON %s', whole[1], rule.is_child);
        END IF;
        DROP TABLE twinvol_gone;
    END LOOP;
END $$;
