package io.freshet.gateway.settings;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.value.SessionZones;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Every setting that a gateway knows. Those that only tune PostgreSQL are here because drivers and tools send them. */
public enum Setting {
    APPLICATION_NAME("application_name", "", true, Values::label),
    BYTEA_OUTPUT("bytea_output", "hex", false, Values.only("hex", "hex")),
    CHECK_FUNCTION_BODIES("check_function_bodies", "on", false, Values::bool),
    CLIENT_ENCODING("client_encoding", "UTF8", true, Values.only("UTF8", "'?(utf[-_]?8|unicode|sql_ascii)'?")),
    CLIENT_MIN_MESSAGES(
            "client_min_messages", "notice", false, Values.oneOf("debug[1-5]?|log|info|notice|warning|error")),
    DATE_STYLE("DateStyle", "ISO, MDY", true, Values.only("ISO, MDY", "(iso|mdy|us)(, *(iso|mdy|us))?")),
    DEFAULT_ISOLATION(
            "default_transaction_isolation",
            "read committed",
            false,
            Values.oneOf("serializable|repeatable read|read (un)?committed")),
    /**
     * It refuses a session's writes, and is off as in PostgreSQL, whose clients expect that. Turn it on for sessions that must
     * only read. There is no gain to measure, and no journal entry.
     */
    DEFAULT_READ_ONLY("default_transaction_read_only", "off", true, Values::bool),
    EXTRA_FLOAT_DIGITS("extra_float_digits", "1", false, Values::extraFloatDigits),
    /**
     * A subscriber then sees a row that came and went while it was away or slow. It is off since such a subscriber can't catch up by
     * merging, and must leave if it falls behind the history. Turn it on for alarms and audits. See journal/live-queries.md.
     */
    EVERY_STEP("freshet.every_step", "off", false, Values::bool),
    FRONTIER("freshet.frontier", "", true, null),
    FRONTIER_ON_ROWS("freshet.frontier_on_rows", "on", false, Values::bool),
    GATEWAYS("freshet.gateways", "", true, null),
    LAG_MS("freshet.lag_ms", "", true, null),
    LAST_COMMIT("freshet.last_commit", "", true, null),
    MIN_FRONTIER(
            "freshet.min_frontier", "", false, text -> LeastFrontier.parse(text).toString()),
    PREPARE("freshet.prepare", "default", false, Values::boolOrDefault),
    PROGRESS_INTERVAL("freshet.progress_interval", "1000", false, text -> Long.toString(Values.millis(text))),
    /**
     * It frees what a forgotten transaction holds; that gain was not measured, and has no journal entry. It is off as in
     * PostgreSQL, since it ends the session. Turn it on for clients that may leave transactions open.
     */
    IDLE_IN_TRANSACTION_TIMEOUT("idle_in_transaction_session_timeout", "0", false, Values::duration),
    IN_HOT_STANDBY("in_hot_standby", "off", true, null),
    INTEGER_DATETIMES("integer_datetimes", "on", true, null),
    INTERVAL_STYLE("IntervalStyle", "postgres", true, Values.only("postgres", "postgres")),
    IS_SUPERUSER("is_superuser", "off", true, null),
    /** Only for drivers that send it. It gains nothing, so there is no reason to turn it on, and no journal entry. */
    JIT("jit", "off", false, Values::bool),
    LC_COLLATE("lc_collate", "C", false, null),
    LC_CTYPE("lc_ctype", "C", false, null),
    /** It bounds the wait for an advisory lock, and is off as in PostgreSQL. There is no gain to measure, and no journal entry. */
    LOCK_TIMEOUT("lock_timeout", "0", false, Values::duration),
    MAX_CONNECTIONS("max_connections", "0", false, null),
    MAX_IDENTIFIER_LENGTH("max_identifier_length", "63", false, null),
    MAX_INDEX_KEYS("max_index_keys", "32", false, null),
    PASSWORD_ENCRYPTION("password_encryption", "scram-sha-256", false, Values.only("scram-sha-256", "scram-sha-256")),
    ROLE("role", "none", false, name -> name),
    ROW_SECURITY("row_security", "on", false, Values::bool),
    SEARCH_PATH("search_path", "public", false, Values::searchPath),
    SERVER_ENCODING("server_encoding", "UTF8", true, null),
    SERVER_VERSION("server_version", "18.0", true, null),
    SERVER_VERSION_NUM("server_version_num", "180000", false, null),
    SESSION_AUTHORIZATION("session_authorization", "", true, null),
    STANDARD_CONFORMING_STRINGS("standard_conforming_strings", "on", true, Values.only("on", "on|true|yes|1")),
    /**
     * It bounds a wait for a stalled view or source; that gain was not measured. It is off as in PostgreSQL, since no limit suits
     * every statement, and a commit that it cuts short may have an unknown outcome. Turn it on for clients that would rather fail
     * than wait. See journal/late-writes.md.
     */
    STATEMENT_TIMEOUT("statement_timeout", "0", false, Values::duration),
    SYNCHRONOUS_COMMIT("synchronous_commit", "on", false, Values::synchronousCommit),
    TIME_ZONE("TimeZone", "UTC", true, SessionZones::spelling),
    TRANSACTION_ISOLATION("transaction_isolation", "read committed", false, Values.transactionMode()),
    TRANSACTION_READ_ONLY("transaction_read_only", "off", false, Values.transactionMode()),

    // Tools send these. Each either has one value here, or only tunes what Freshet doesn't have.
    ARRAY_NULLS("array_nulls", "on", false, Values.only("on", "on|true")),
    BLOCK_SIZE("block_size", "8192", false, null),
    DEFAULT_ACCESS_METHOD("default_table_access_method", "heap", false, Values.only("heap", "heap")),
    DEFAULT_DEFERRABLE("default_transaction_deferrable", "off", false, Values::bool),
    DEFAULT_TABLESPACE("default_tablespace", "", false, Values.only("", "|pg_default")),
    DEFAULT_WITH_OIDS("default_with_oids", "off", false, Values.only("off", "off|false")),
    ENABLE_BITMAP_SCAN("enable_bitmapscan", "on", false, Values::bool),
    ENABLE_HASH_JOIN("enable_hashjoin", "on", false, Values::bool),
    ENABLE_INDEX_SCAN("enable_indexscan", "on", false, Values::bool),
    ENABLE_MERGE_JOIN("enable_mergejoin", "on", false, Values::bool),
    ENABLE_NESTED_LOOP("enable_nestloop", "on", false, Values::bool),
    ENABLE_SEQUENTIAL_SCAN("enable_seqscan", "on", false, Values::bool),
    ESCAPE_STRING_WARNING("escape_string_warning", "on", false, Values::bool),
    IDLE_SESSION_TIMEOUT("idle_session_timeout", "0", false, Values.only("0", "0")),
    LC_MESSAGES("lc_messages", "C", false, Values::label),
    LC_MONETARY("lc_monetary", "C", false, Values.only("C", "c|posix")),
    LC_NUMERIC("lc_numeric", "C", false, Values.only("C", "c|posix")),
    LC_TIME("lc_time", "C", false, Values.only("C", "c|posix")),
    PARALLEL_WORKERS("max_parallel_workers_per_gather", "0", false, Values.oneOf("\\d{1,4}")),
    PLAN_CACHE_MODE("plan_cache_mode", "auto", false, Values.oneOf("auto|force_(generic|custom)_plan")),
    QUOTE_ALL_IDENTIFIERS("quote_all_identifiers", "off", false, Values.only("off", "off|false")),
    SYNCHRONIZE_SCANS("synchronize_seqscans", "on", false, Values::bool),
    TRANSACTION_DEFERRABLE("transaction_deferrable", "off", false, Values::bool),
    TRANSACTION_TIMEOUT("transaction_timeout", "0", false, Values.only("0", "0")),
    XML_OPTION("xmloption", "content", false, Values.oneOf("content|document"));

    private static final Map<String, Setting> BY_NAME = Arrays.stream(values())
            .collect(Collectors.toUnmodifiableMap(setting -> setting.sqlName.toLowerCase(Locale.ROOT), s -> s));

    private final String sqlName;
    private final String initial;
    private final boolean reported;

    @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
    private final @Nullable UnaryOperator<String> canonical;

    /**
     * @param reported whether ParameterStatus messages carry it
     * @param canonical checks a value and gives its usual spelling; null if clients can't set it
     */
    Setting(String sqlName, String initial, boolean reported, @Nullable UnaryOperator<String> canonical) {
        this.sqlName = sqlName;
        this.initial = initial;
        this.reported = reported;
        this.canonical = canonical;
    }

    public static Optional<Setting> named(String name) {
        return Optional.ofNullable(BY_NAME.get(name.toLowerCase(Locale.ROOT)));
    }

    public String sqlName() {
        return sqlName;
    }

    public String initial() {
        return initial;
    }

    public boolean isFixed() {
        return canonical == null;
    }

    boolean reported() {
        return reported;
    }

    /** Checks a client's value, and gives its usual spelling. */
    public String accept(String value) {
        if (canonical == null) {
            throw new SqlException(
                    SqlState.CANT_CHANGE_RUNTIME_PARAM, "parameter \"" + sqlName + "\" cannot be changed");
        }
        try {
            return canonical.apply(value);
        } catch (IllegalArgumentException e) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "invalid value for parameter \"" + sqlName + "\": \"" + value + "\"");
        } catch (UnsupportedOperationException e) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    sqlName + " \"" + value + "\" is not supported: it is always \"" + initial + "\"");
        }
    }
}
