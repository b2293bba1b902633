package io.freshet.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement about a PostgreSQL source. Its URLs hold passwords, so it must never be logged or kept. */
public record SourceStatement(String name, Action action) implements Statement.Unbound {
    public sealed interface Action {}

    public record Create(boolean ifNotExists, Servers servers, String publication) implements Action {}

    /** {@code ALTER SOURCE ... SET}. */
    public record Move(Servers servers) implements Action {}

    /**
     * INSTALL HOLD or REMOVE HOLD.
     *
     * @param owner the URL to log in with, or null for the source's own
     */
    public record SetHold(boolean installed, @Nullable String owner) implements Action {}

    public record Resync() implements Action {}

    public record Drop(boolean ifExists, boolean cascade) implements Action {}

    public record Servers(String primary, List<String> standbys) {}

    public String tag() {
        return (action instanceof Create ? "CREATE" : action instanceof Drop ? "DROP" : "ALTER") + " SOURCE";
    }

    @Override
    public String toString() {
        return tag() + " " + name;
    }
}
