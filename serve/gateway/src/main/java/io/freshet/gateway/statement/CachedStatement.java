package io.freshet.gateway.statement;

import io.freshet.gateway.system.SystemFunctions;
import io.freshet.sql.ast.Command;
import io.freshet.sql.ast.Parsed;
import io.freshet.sql.ast.Statement;
import io.freshet.sql.bound.SessionCall;
import java.lang.ref.SoftReference;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A parsed statement, and its latest plan. */
public final class CachedStatement {
    private static final Set<String> ACTING =
            Set.of(SystemFunctions.SET_CONFIG, SystemFunctions.PG_SLEEP, SessionCall.ON_DEMAND);

    private static final int MOST_PATHS = 32;

    final Parsed parsed;
    final Statements.Key key;
    final Statements owner;

    /** Whether it is the only statement of its text, as one that is prepared is. */
    private final boolean alone;

    /** A long statement, which belongs to one session, is planned off its loop. A plan keeps its whole catalog and the
     * values that it last computed, which nothing weighs, so it is let go when memory runs short.
     */
    private volatile SoftReference<@Nullable Planned> planned = new SoftReference<>(null);

    /** Earlier plans of the same catalog, the latest first. Tenants often send one text, each with its own schema. */
    private volatile List<SoftReference<@Nullable Planned>> underOtherPaths = List.of();

    private volatile boolean acts;

    CachedStatement(Parsed parsed, Statements.Key key, Statements owner, boolean alone) {
        this.alone = alone;
        this.parsed = parsed;
        this.key = key;
        this.owner = owner;
    }

    @Nullable
    Planned planned(List<String> searchPath) {
        Planned latest = planned.get();
        if (latest == null || latest.suits(searchPath)) {
            return latest;
        }
        return underOtherPaths.stream()
                .map(SoftReference::get)
                .filter(other -> other != null && other.suits(searchPath))
                .findFirst()
                .orElse(null);
    }

    @SuppressWarnings("ReferenceEquality") // Two transactions' uncommitted catalogs may have the same version.
    void setPlanned(Planned latest, boolean keeps) {
        Planned last = planned.get();
        List<String> path = latest.prepared().lookups().searchPath();
        underOtherPaths = last == null || path == null || last.suits(path) || last.catalog() != latest.catalog()
                ? List.of()
                : Stream.concat(Stream.of(planned), underOtherPaths.stream())
                        .limit(MOST_PATHS)
                        .toList();
        acts = latest.prepared().sessionCalls().stream().anyMatch(call -> ACTING.contains(call.name()));
        planned = new SoftReference<>(keeps ? latest : null);
    }

    void forgetPlan() {
        planned.clear();
        underOtherPaths = List.of();
    }

    /**
     * The zone that its literals are read in when it runs in this one. That is the zone of its Parse or PREPARE, but the
     * statements of a script are read one by one, and DDL when it runs.
     */
    @Nullable
    String literalZone(@Nullable String zone) {
        return alone && !isDefinition() ? key.zone() : zone;
    }

    public Statement syntax() {
        return parsed.statement();
    }

    /** The highest {@code $n} in it. */
    public int parameters() {
        return parsed.parameters();
    }

    public String text() {
        return parsed.text();
    }

    public int length() {
        return parsed.text().length();
    }

    /** Whether it is a SELECT that, as last planned, calls no function that acts on the session or waits. */
    public boolean isPlainQuery() {
        return syntax() instanceof Statement.Select && !acts;
    }

    public boolean commits() {
        return syntax() instanceof Command.Commit;
    }

    /** Whether it may run in a block that has failed. */
    public boolean endsFailure() {
        return commits() || syntax() instanceof Command.Rollback || syntax() instanceof Command.RollbackTo;
    }

    /** Whether PostgreSQL takes a snapshot to run it. From then on a transaction's modes are fixed. */
    public boolean countsAsQuery() {
        return switch (syntax()) {
            case Command.Prepare _, Command.Execute _, Command.Deallocate _, Command.Close _, Command.Discard _ -> true;
            default -> !(syntax() instanceof Command);
        };
    }

    /** Whether it changes the catalog. Such a statement is planned afresh each time, since planning draws its ids. */
    public boolean isDefinition() {
        return switch (syntax()) {
            case Command _,
                    Statement.Select _,
                    Statement.Insert _,
                    Statement.Update _,
                    Statement.Delete _,
                    Statement.Truncate _,
                    Statement.CopyIn _,
                    Statement.CopyOut _,
                    Statement.Subscribe _,
                    Statement.SubscribeQuery _,
                    Statement.Refresh _,
                    Statement.ExplainView _,
                    Statement.ExplainQuery _,
                    Statement.ExplainCreate _,
                    Statement.DeclareCursor _ -> false;
            default -> true;
        };
    }
}
