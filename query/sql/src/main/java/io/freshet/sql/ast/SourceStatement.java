package io.freshet.sql.ast;

import io.freshet.catalog.SourceOption;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement about a source. Its options hold passwords, so it must never be logged or kept. */
public record SourceStatement(String name, Action action) implements Statement.Unbound {
    public sealed interface Action {}

    public record Create(boolean ifNotExists, String kind, List<SourceOption.Text> options) implements Action {}

    /** CREATE SOURCE without FROM. */
    public record CreateBuiltIn(boolean ifNotExists) implements Action {}

    /** {@code ALTER SOURCE ... SET}. */
    public record Alter(List<SourceOption.Text> options) implements Action {}

    /**
     * INSTALL HOLD or REMOVE HOLD. A source has no hold until it is installed.
     *
     * <p>It keeps views over several busy PostgreSQL clusters going across a network. In one run each at 20,000 commits a
     * second, they stood still without it, and had a p99 freshness of 501 ms with it. It is off by default because it puts a
     * trigger on the user's tables and makes commits wait, by 150 ms at most. That cost -8.6, 2.5 and 3.1% of a primary's
     * commits in three runs, and about 13% while it stays armed. Install it when a view's {@code waiting_for} asks for it.
     * See journal/postgres-moments.md, and journal/runs-over-postgres.md for the runs.
     *
     * @param owner the URL to log in with, or null for the source's own
     */
    public record SetHold(boolean installed, @Nullable String owner) implements Action {}

    /** INSTALL PACE or REMOVE PACE: the function with which a job in the upstream waits for Freshet. The owner is as for the hold. */
    public record SetPace(boolean installed, @Nullable String owner) implements Action {}

    public record Resync() implements Action {}

    public record Reattach() implements Action {}

    public record Drop(boolean ifExists, boolean cascade) implements Action {}

    public String tag() {
        return (action instanceof Create || action instanceof CreateBuiltIn
                        ? "CREATE"
                        : action instanceof Drop ? "DROP" : "ALTER")
                + " SOURCE";
    }

    @Override
    public String toString() {
        return tag() + " " + name;
    }
}
