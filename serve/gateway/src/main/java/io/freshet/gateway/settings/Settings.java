package io.freshet.gateway.settings;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.Property;
import io.freshet.core.Frontier;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.PostgresCatalog;
import io.freshet.expr.value.SessionZones;
import io.freshet.gateway.limit.Claim;
import io.freshet.source.Lives;
import io.freshet.source.Prepare;
import java.time.Duration;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One session's settings. As in PostgreSQL, a rollback undoes SET, and any end of a transaction undoes SET LOCAL. */
public final class Settings implements AutoCloseable {
    private static final int MAX_CUSTOM_BYTES = 1 << 20;
    private static final int BYTES_PER_ENTRY = 48;
    private static final int BYTES_PER_STRING = 48;

    /** What a client asked for at startup, which RESET goes back to. All these maps are replaced, never changed. */
    private final Map<String, String> startup;

    private final Predicate<String> isSource;
    private final Consumer<String> checkRole;
    private Map<String, String> committed;
    private Map<String, String> pending;

    /** Another thread may ask for the application's name. */
    private volatile Map<String, String> current;

    /** Each name of an application's own that has ever been set, as ''. In PostgreSQL neither a rollback nor a reset forgets one. */
    private Map<String, String> defined = Map.of();

    /** Values that the session itself sets, and that outlive a rollback. */
    private final Map<Setting, String> facts = new EnumMap<>(Setting.class);

    private final Set<Setting> unreported = EnumSet.allOf(Setting.class);

    private final MinFrontier minFrontier = new MinFrontier();
    private final Claim memory = new Claim();

    /** Of what has been set since {@link #takeNewBytes}: the latest two maps, and all the values. */
    private long newMapBytes;

    private long newValueBytes;
    private long mostBytes;

    private long statementTimeoutMillis;
    private long idleInTransactionMillis;
    private boolean readOnlyByDefault;
    private @Nullable String zone;
    private @Nullable String role;
    private List<String> searchPath = Catalog.DEFAULT_PATH;

    /** Starts from a client's startup parameters, which must all be settings. */
    public Settings(Map<String, String> requested, Predicate<String> isSource) {
        this(requested, isSource, _ -> {}, List.of());
    }

    /**
     * @param checkRole throws if the session may not take this role
     * @param defaults what the session has unless it asks for something else, the strongest last. Those that are no longer valid are left out.
     */
    public Settings(
            Map<String, String> requested,
            Predicate<String> isSource,
            Consumer<String> checkRole,
            List<Property.Setting> defaults) {
        this.checkRole = checkRole;
        this.isSource = isSource;
        Map<String, String> accepted = new HashMap<>();
        for (Property.Setting setting : defaults) {
            try {
                accepted.put(key(setting.name()), accept(setting.name(), setting.value()));
            } catch (SqlException _) {
                // Refusing the login would leave nobody able to mend it.
            }
        }
        requested.forEach((name, value) -> accepted.put(key(name), accept(name, value)));
        startup = Map.copyOf(accepted);
        committed = startup;
        pending = startup;
        current = Map.of();
        use(startup);
    }

    /** The name in its usual spelling. */
    public static String key(String name) {
        return Setting.named(name).map(Setting::sqlName).orElseGet(() -> name.toLowerCase(Locale.ROOT));
    }

    public String get(Setting setting) {
        return facts.getOrDefault(setting, current.getOrDefault(setting.sqlName(), setting.initial()));
    }

    /** Whether the client has given it a value, at startup or since. */
    public boolean isChosen(Setting setting) {
        return current.containsKey(setting.sqlName());
    }

    /** What RESET goes back to. */
    public String resetValue(Setting setting) {
        return startup.getOrDefault(setting.sqlName(), setting.initial());
    }

    /** The value of a setting that is a duration. */
    public long millis(Setting setting) {
        return Values.millis(get(setting));
    }

    public Optional<String> find(String name) {
        return Setting.named(name)
                .map(setting -> setting == Setting.MIN_FRONTIER ? minFrontier.text() : get(setting))
                .or(() -> Optional.ofNullable(current.getOrDefault(key(name), defined.get(key(name)))));
    }

    /** Whether PostgreSQL would have a value for it, even if this has none. */
    public boolean exists(String name) {
        return find(name).isPresent() || PostgresCatalog.hasSetting(key(name));
    }

    public String get(String name) {
        return find(name).orElseThrow(() -> unknown(name));
    }

    /** Sets a value until the session ends or, if local, until the transaction does. Null means the default. */
    public void set(String name, @Nullable String value, boolean local) {
        String key = key(name);
        String accepted = accept(
                name,
                value != null
                        ? value
                        : startup.getOrDefault(
                                key, Setting.named(name).map(Setting::initial).orElse("")));
        Map<String, String> changed = with(current, key, accepted);
        Map<String, String> lasting = local ? pending : with(pending, key, accepted);
        long live = weight(lasting) + weight(changed);
        Map<String, String> known =
                Setting.named(name).isPresent() || defined.containsKey(key) ? defined : with(defined, key, "");
        memory.resize(weight(committed) + live + weight(known));
        defined = known;
        mostBytes = Math.max(mostBytes, live);
        newMapBytes = (long) BYTES_PER_ENTRY * (changed.size() + lasting.size());
        newValueBytes += weight(key) + weight(accepted);
        pending = lasting;
        use(changed);
        if (!local && accepted.isEmpty() && key.equals(Setting.MIN_FRONTIER.sqlName())) {
            minFrontier.forgetAwaited();
        }
    }

    /** About what an {@link #undo} that is made now keeps alive, beyond what one made at the last call does. */
    public long takeNewBytes() {
        long bytes = newMapBytes + newValueBytes;
        newMapBytes = 0;
        newValueBytes = 0;
        return bytes;
    }

    /** The most that an {@link #undo} can keep alive. */
    public long mostBytes() {
        return mostBytes;
    }

    /** Fails unless the setting can have this value. */
    public void check(String name, String value) {
        var _ = accept(name, value);
    }

    /** As in PostgreSQL, this leaves the role as it is. */
    public void resetAll() {
        minFrontier.forgetAwaited();
        pending = withRoleOf(pending);
        use(withRoleOf(current));
    }

    private Map<String, String> withRoleOf(Map<String, String> values) {
        String name = values.get(Setting.ROLE.sqlName());
        return name == null ? startup : with(startup, Setting.ROLE.sqlName(), name);
    }

    /** Records a value that clients can read but not set. */
    public void record(Setting setting, String value) {
        if (!value.equals(facts.put(setting, value))) {
            unreported.add(setting);
        }
    }

    public void recordCommit(String source, long position, long life) {
        String commit = source + ":" + position;
        record(
                Setting.LAST_COMMIT,
                life == Lives.UNNAMED ? commit : commit + "," + Frontier.lifeOf(source) + ":" + life);
    }

    /** What takes the settings back to where they stand now, within this transaction. */
    public Runnable undo() {
        Map<String, String> pendingNow = pending;
        Map<String, String> currentNow = current;
        return () -> {
            pending = pendingNow;
            use(currentNow);
        };
    }

    /** The same for work that is done again or not at all, and so must leave no trace: it also forgets the names defined since. */
    public Runnable rewind() {
        Runnable undo = undo();
        Map<String, String> definedNow = defined;
        return () -> {
            undo.run();
            defined = definedNow;
        };
    }

    public void endTransaction(boolean commit) {
        if (commit) {
            committed = pending;
        }
        pending = committed;
        use(committed);
    }

    @Override
    public void close() {
        memory.close();
    }

    /** Gives each reported setting that has changed since the last call, or on the first call all of them. */
    public void report(BiConsumer<String, String> client) {
        for (Setting setting : unreported) {
            if (setting.reported()) {
                client.accept(setting.sqlName(), get(setting));
            }
        }
        unreported.clear();
    }

    /** Zero for none. */
    public long statementTimeoutMillis() {
        return statementTimeoutMillis;
    }

    /** Zero for none. */
    public long idleInTransactionMillis() {
        return idleInTransactionMillis;
    }

    public boolean readOnlyByDefault() {
        return readOnlyByDefault;
    }

    /** The time zone; null for UTC. */
    public @Nullable String zone() {
        return zone;
    }

    /** That of SET ROLE, if there is one. */
    public @Nullable String role() {
        return role;
    }

    public List<String> searchPath() {
        return searchPath;
    }

    public MinFrontier minFrontier() {
        return minFrontier;
    }

    public Prepare prepare() {
        return switch (get(Setting.PREPARE)) {
            case "on" -> Prepare.ON;
            case "off" -> Prepare.OFF;
            default -> Prepare.DEFAULT;
        };
    }

    public Duration progressInterval() {
        return Duration.ofMillis(Values.millis(get(Setting.PROGRESS_INTERVAL)));
    }

    public boolean wantsNotices() {
        return wantsWarnings() && !get(Setting.CLIENT_MIN_MESSAGES).equals("warning");
    }

    public boolean wantsWarnings() {
        return !get(Setting.CLIENT_MIN_MESSAGES).equals("error");
    }

    @SuppressWarnings("ReferenceEquality") // Every transaction ends here, and almost always with the same map.
    private void use(Map<String, String> values) {
        if (values == current) {
            return;
        }
        for (Setting setting : Setting.values()) {
            if (!values.getOrDefault(setting.sqlName(), setting.initial())
                    .equals(current.getOrDefault(setting.sqlName(), setting.initial()))) {
                unreported.add(setting);
            }
        }
        current = values;
        statementTimeoutMillis = Values.millis(get(Setting.STATEMENT_TIMEOUT));
        idleInTransactionMillis = Values.millis(get(Setting.IDLE_IN_TRANSACTION_TIMEOUT));
        role = get(Setting.ROLE).equals(Setting.ROLE.initial()) ? null : get(Setting.ROLE);
        searchPath = isChosen(Setting.SEARCH_PATH) ? Values.names(get(Setting.SEARCH_PATH)) : Catalog.DEFAULT_PATH;
        zone = SessionZones.unlessUtc(get(Setting.TIME_ZONE));
        readOnlyByDefault = get(Setting.DEFAULT_READ_ONLY).equals("on");
        LeastFrontier asked = LeastFrontier.parse(get(Setting.MIN_FRONTIER));
        minFrontier.use(asked);
    }

    /** A name with a dot is an application's own, unless it could be a misspelling of one of Freshet's. */
    private String accept(String name, String value) {
        Optional<Setting> known = Setting.named(name);
        if (known.isEmpty() && (!name.contains(".") || key(name).startsWith("freshet."))) {
            throw unknown(name);
        }
        String accepted = known.map(setting -> setting.accept(value)).orElse(value);
        if (known.equals(Optional.of(Setting.MIN_FRONTIER))) {
            requireSources(LeastFrontier.parse(accepted));
        } else if (known.equals(Optional.of(Setting.ROLE)) && !accepted.equals(Setting.ROLE.initial())) {
            checkRole.accept(accepted);
        }
        return accepted;
    }

    /** A read would ignore a misspelt source, and so not wait for the write that the client means. */
    private void requireSources(LeastFrontier frontier) {
        for (String source : frontier.sources()) {
            if (!isSource.test(source)) {
                throw new SqlException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "freshet.min_frontier names source \"" + source + "\", which does not exist");
            }
        }
    }

    private static Map<String, String> with(Map<String, String> values, String key, String value) {
        Map<String, String> changed = new HashMap<>(values);
        changed.put(key, value);
        long size = changed.entrySet().stream()
                .mapToLong(entry ->
                        entry.getKey().length() + (long) entry.getValue().length())
                .sum();
        if (size > MAX_CUSTOM_BYTES) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a session's settings are over the limit of " + MAX_CUSTOM_BYTES + " characters");
        }
        return changed;
    }

    private static long weight(Map<String, String> values) {
        return values.entrySet().stream()
                .mapToLong(entry -> BYTES_PER_ENTRY + weight(entry.getKey()) + weight(entry.getValue()))
                .sum();
    }

    private static long weight(String text) {
        return BYTES_PER_STRING + 2L * text.length();
    }

    private static SqlException unknown(String name) {
        return PostgresCatalog.hasSetting(key(name))
                ? SqlException.unsupported("configuration parameter \"" + name + "\"")
                : new SqlException(SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"" + name + "\"");
    }
}
