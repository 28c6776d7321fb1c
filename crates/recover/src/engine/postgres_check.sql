-- Foreign keys and deferrable unique constraints are checked by triggers, which are off. So this checks the
-- rows that were touched against those that the database has now. Then it moves the sequences.
ANALYZE twinvol_rows;
DO $$
DECLARE
    rule record;
    touched text[];
    whole text[];
    gone text;
    is_any boolean;
    last_used bigint;
BEGIN
    FOR rule IN
        SELECT f.contype, ARRAY[f.conrelid, coalesce(nullif(f.confrelid, 0), f.conrelid)] AS ends, k.*
        FROM pg_constraint f, LATERAL (
            SELECT string_agg(format('(r.after).%I', c.attname), ', ') AS new_values,
                string_agg(format('(r.before).%I', c.attname), ', ') AS old_values,
                string_agg(format('o.%I %s (r.after).%I%s', p.attname, sign, c.attname, sorting), ' AND ') AS is_parent,
                string_agg(format('(r.before).%I%s %s o.%I', p.attname, sorting, sign, c.attname), ' AND ') AS is_child,
                string_agg(format('o.%I %s (r.before).%1$I', p.attname, own_sign), ' AND ') AS is_same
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
        SELECT array_agg(CASE WHEN EXISTS (SELECT FROM twinvol_rows WHERE part = ANY (parts)) THEN format(
                '(SELECT change, before::%s, after::%1$s FROM twinvol_rows WHERE part = ANY (%L) OFFSET 0) r',
                (SELECT reltype::regtype FROM pg_class WHERE oid = coalesce(pg_partition_root(id), id::regclass)), parts)
            END ORDER BY place),
            array_agg(format('%s%s o', CASE relkind WHEN 'r' THEN 'ONLY ' END, id::regclass) ORDER BY place)
        INTO touched, whole
        FROM unnest(rule.ends) WITH ORDINALITY e (id, place) JOIN pg_class c ON c.oid = id,
            array_append(ARRAY(SELECT relid::oid FROM pg_partition_tree(id)), id) parts;
        IF touched[1] IS NOT NULL THEN
            EXECUTE format(
                'INSERT INTO twinvol_guard SELECT %L, change FROM %s WHERE num_nulls(%s) = 0 AND ROW(%3$s)::text <> ROW(%s)::text AND %s',
                CASE rule.contype WHEN 'f' THEN 'orphan' ELSE 'row' END, touched[1], rule.new_values, rule.old_values,
                format(CASE rule.contype WHEN 'f' THEN 'NOT EXISTS (SELECT FROM %s WHERE %s)'
                    ELSE '(SELECT count(*) FROM %s WHERE %s) > 1' END, whole[2], rule.is_parent));
        END IF;
        CONTINUE WHEN touched[2] IS NULL OR rule.contype <> 'f';
        -- A child may have no index, so it is read only if a key has gone.
        gone := format('FROM %s WHERE num_nulls(r.before) = 0 AND NOT EXISTS (SELECT FROM %s WHERE %s)', touched[2], whole[2], rule.is_same);
        EXECUTE format('SELECT EXISTS (SELECT %s)', gone) INTO is_any;
        CONTINUE WHEN NOT is_any;
        EXECUTE format('INSERT INTO twinvol_guard SELECT ''needed'', change %s AND EXISTS (SELECT FROM %s WHERE %s)', gone, whole[1], rule.is_child);
    END LOOP;
    FOR rule IN
        SELECT id, used, seqincrement FROM twinvol_sequences JOIN pg_sequence ON seqrelid = id WHERE used BETWEEN seqmin AND seqmax
    LOOP
        EXECUTE format('SELECT last_value FROM %s', rule.id) INTO last_used;
        IF (rule.used::numeric - last_used) * rule.seqincrement >= 0 THEN
            PERFORM setval(rule.id, rule.used);
        END IF;
    END LOOP;
END $$;
