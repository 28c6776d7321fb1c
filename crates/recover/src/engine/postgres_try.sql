-- Only in a trial. The database's functions and operators must be found as they are in a session of the server.
DO $$ BEGIN
    PERFORM set_config('search_path', coalesce((
        SELECT substr(setting, length('search_path=') + 1) FROM pg_db_role_setting, unnest(setconfig) setting
        WHERE setrole = 0 AND setdatabase = (SELECT oid FROM pg_database WHERE datname = current_database())
            AND starts_with(setting, 'search_path=')), 'public'), true);
END $$;
SET LOCAL log_min_messages = error;
CREATE PROCEDURE pg_temp.twinvol_try(number integer, statement text) LANGUAGE plpgsql SET exit_on_error = off AS $$
BEGIN
    EXECUTE statement;
EXCEPTION
    -- These say nothing about the row.
    WHEN insufficient_resources OR system_error OR internal_error OR lock_not_available THEN RAISE;
    WHEN OTHERS THEN INSERT INTO twinvol_guard VALUES ('row', number);
END $$;
