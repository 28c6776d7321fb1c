-- Moves a sequence past the loser's numbers, and never back.
DO $$
DECLARE
    rule record;
    lead numeric;
    round numeric;
BEGIN
    PERFORM set_config('lock_timeout', '10s', true);
    FOR rule IN
        SELECT * FROM twinvol_sequences JOIN pg_sequence ON seqrelid = id WHERE used BETWEEN seqmin AND seqmax
    LOOP
        -- This changes nothing, but locks it, and makes each session forget the numbers that it has cached.
        EXECUTE format('ALTER SEQUENCE %s CACHE %s', rule.id, rule.seqcache);
        EXECUTE format('SELECT last_value FROM %s', rule.id) INTO lead;
        lead := (rule.used - lead) * sign(rule.seqincrement::numeric);
        round := rule.seqmax::numeric - rule.seqmin + 1;
        -- In a cycle, the side that leads is the one that is less than half a round ahead.
        IF (CASE WHEN rule.seqcycle THEN mod(lead + round, round) * 2 < round ELSE lead >= 0 END) THEN
            PERFORM setval(rule.id, rule.used);
        END IF;
    END LOOP;
END $$;
