package io.freshet.gateway.system;

import static io.freshet.expr.SqlType.BOOLEAN;
import static io.freshet.expr.SqlType.FLOAT8;
import static io.freshet.expr.SqlType.INT4;
import static io.freshet.expr.SqlType.NAME;
import static io.freshet.expr.SqlType.TEXT;

import io.freshet.core.Check;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.function.HostedCalls;
import io.freshet.expr.value.Times;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.settings.Setting;
import io.freshet.pgcatalog.CatalogFunctions;
import io.freshet.pgcatalog.Sheet;
import io.freshet.sql.bound.SessionCall;
import io.freshet.sql.bound.SystemObjects.SessionFunction;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions of {@code pg_catalog} whose values only the session knows. All but one give NULL for a NULL argument. */
public final class SystemFunctions {
    public static final String SET_CONFIG = "set_config";
    public static final String CURRENT_SETTING = "current_setting";
    public static final String PG_SLEEP = "pg_sleep";

    private static final long MAX_SLEEP_MILLIS = Duration.ofDays(365).toMillis();
    private static final Map<String, Function> FUNCTIONS = new HashMap<>();

    private record Function(SessionFunction signature, Body body) {}

    @FunctionalInterface
    interface Body {
        CompletableFuture<Datum> call(Caller caller, Job job, List<Datum> arguments);
    }

    static {
        define(
                "version",
                List.of(),
                TEXT,
                (caller, _) -> "PostgreSQL " + caller.settings().get(Setting.SERVER_VERSION) + " (Freshet)");
        for (String name : List.of("current_user", "current_role", "user")) {
            define(name, List.of(), NAME, (caller, _) -> caller.user().name());
        }
        define("session_user", List.of(), NAME, (caller, _) -> caller.login().name());
        define("current_database", List.of(), NAME, (_, _) -> Caller.DATABASE);
        define("current_catalog", List.of(), NAME, (_, _) -> Caller.DATABASE);
        define(
                "current_schema",
                List.of(),
                NAME,
                (caller, _) -> caller.searchPath().stream().findFirst().orElse(null));
        define(
                "current_schemas",
                List.of(BOOLEAN),
                NAME.array(),
                (caller, arguments) ->
                        isTrue(arguments.get(0)) && !caller.searchPath().contains("pg_catalog")
                                ? Stream.concat(Stream.of("pg_catalog"), caller.searchPath().stream())
                                        .toList()
                                : caller.searchPath());
        // A transaction that this request began has its time from a moment later.
        define(
                "statement_timestamp",
                List.of(),
                SqlType.TIMESTAMPTZ,
                (caller, _) -> Times.UNIX_EPOCH
                        + Math.max(
                                caller.requestMicros().getAsLong(),
                                caller.transaction().get().nowMicros()));
        define(
                "pg_backend_pid",
                List.of(),
                INT4,
                (caller, _) -> caller.activity().pid());
        define("pg_is_in_recovery", List.of(), BOOLEAN, (_, _) -> false);
        define(
                "pg_client_encoding",
                List.of(),
                NAME,
                (caller, _) -> caller.settings().get(Setting.CLIENT_ENCODING));
        define(CURRENT_SETTING, List.of(TEXT), TEXT, (caller, arguments) -> setting(caller, arguments.get(0), false));
        define(
                CURRENT_SETTING,
                List.of(TEXT, BOOLEAN),
                TEXT,
                (caller, arguments) -> setting(caller, arguments.get(0), isTrue(arguments.get(1))));
        define(SET_CONFIG, List.of(TEXT, TEXT, BOOLEAN), TEXT, SystemFunctions::setConfig);
        define(
                "getdatabaseencoding",
                List.of(),
                NAME,
                (caller, _) -> caller.settings().get(Setting.SERVER_ENCODING));
        define("pg_trigger_depth", List.of(), INT4, (_, _) -> 0);
        define("pg_jit_available", List.of(), BOOLEAN, (_, _) -> false);
        define("pg_settings_get_flags", List.of(TEXT), TEXT.array(), (_, _) -> List.of());
        defineWaiting(
                SessionCall.CATALOG,
                List.of(),
                SqlType.INT8,
                (caller, job, _) -> Readings.search(caller, job)
                        .thenApply(search -> HostedCalls.handleOf(
                                (function, arguments) -> CatalogFunctions.call(search, function, arguments))));
        defineWaiting(
                SessionCall.ON_DEMAND,
                List.of(),
                SqlType.INT8,
                (_, job, _) -> CompletableFuture.completedFuture(Demands.of(job).handle()));
        TransactionFunctions.defineAll();
        Activities.defineFunctions();
        LockFunctions.defineAll();
        SourceFunctions.defineAll();
        ClaimFunctions.defineAll();
        defineWaiting(PG_SLEEP, List.of(FLOAT8), TEXT, SystemFunctions::sleep);
    }

    private SystemFunctions() {}

    static void define(
            String name,
            List<SqlType> parameters,
            SqlType result,
            BiFunction<Caller, List<Datum>, @Nullable Object> body) {
        defineWaiting(
                name,
                parameters,
                result,
                (caller, _, arguments) ->
                        CompletableFuture.completedFuture(Sheet.datum(body.apply(caller, arguments))));
    }

    static void defineWaiting(String name, List<SqlType> parameters, SqlType result, Body body) {
        FUNCTIONS.put(
                name + "/" + parameters.size(), new Function(new SessionFunction(parameters, result, false), body));
    }

    /** One whose effect no rollback undoes. */
    static void defineActing(String name, List<SqlType> parameters, SqlType result, Body body) {
        FUNCTIONS.put(
                name + "/" + parameters.size(), new Function(new SessionFunction(parameters, result, true), body));
    }

    static Optional<SessionFunction> signature(String schema, String name, int arguments) {
        return Optional.ofNullable(
                        schema.equals(
                                                ClaimFunctions.NAMES.contains(name)
                                                                || name.equals(SourceFunctions.WAIT_FOR)
                                                        ? "freshet"
                                                        : "pg_catalog")
                                        && !name.startsWith("$")
                                ? FUNCTIONS.get(name + "/" + arguments)
                                : null)
                .map(Function::signature);
    }

    /** Makes one call, whose arguments may read parameters and earlier calls. */
    public static CompletableFuture<Datum> call(Caller caller, Job job, SessionCall call, Bindings bindings) {
        return job.evaluate(() -> call.arguments().stream()
                        .map(argument -> Evaluator.compile(argument).value(bindings))
                        .toList())
                .thenCompose(arguments -> call.readsCatalog() && !call.name().equals(SessionCall.CATALOG)
                        ? Readings.search(caller, job)
                                .thenCompose(search ->
                                        job.offload(() -> CatalogFunctions.call(search, call.name(), arguments)))
                        : call(caller, job, call.name(), arguments));
    }

    static CompletableFuture<Datum> call(Caller caller, Job job, String name, List<Datum> arguments) {
        return !name.equals(SET_CONFIG) && arguments.stream().anyMatch(Datum::isNull)
                ? CompletableFuture.completedFuture(Datum.NULL)
                : Check.notNull(FUNCTIONS.get(name + "/" + arguments.size()), name)
                        .body()
                        .call(caller, job, arguments);
    }

    private static @Nullable String setConfig(Caller caller, List<Datum> arguments) {
        Datum name = arguments.get(0);
        Datum value = arguments.get(1);
        if (name.isNull()) {
            throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "SET requires parameter name");
        }
        caller.settings()
                .set(
                        name.text(),
                        value.isNull() ? null : value.text(),
                        arguments.get(2).equals(Datum.TRUE));
        return setting(caller, name, false);
    }

    private static @Nullable String setting(Caller caller, Datum name, boolean missingOk) {
        return missingOk && !caller.settings().exists(name.text())
                ? null
                : caller.settings().get(name.text());
    }

    private static CompletableFuture<Datum> sleep(Caller caller, Job job, List<Datum> arguments) {
        long millis =
                (long) Math.ceil(1000 * Double.longBitsToDouble(arguments.get(0).word()));
        return job.sleep(Duration.ofMillis(Math.clamp(millis, 0, MAX_SLEEP_MILLIS)))
                .thenApply(_ -> Datum.of(""));
    }

    private static boolean isTrue(Datum value) {
        return value.word() != 0;
    }
}
