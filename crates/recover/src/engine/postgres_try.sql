-- Only in a trial. The database's functions and operators must be found as they are in a session of the server.
-- The server's own files of settings are not read, so all other schemas follow the path that the cluster records.
DO $$ BEGIN
    PERFORM set_config('search_path', concat_ws(', ', coalesce((
        SELECT substr(setting, length('search_path=') + 1) FROM pg_db_role_setting, unnest(setconfig) setting
        WHERE setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = current_user))
            AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
            AND starts_with(setting, 'search_path=')
        ORDER BY setrole DESC, setdatabase DESC LIMIT 1), 'public'), (
        SELECT string_agg(quote_ident(nspname), ', ' ORDER BY oid) FROM pg_namespace
        WHERE NOT starts_with(nspname, 'pg_') AND nspname <> 'information_schema')), true);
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
