package io.freshet.connect.api;

import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.ServerUrl;
import io.freshet.catalog.SourceDef;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.TableDef;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One kind of upstream, as a gateway's statements need it. Every method blocks, and refuses with a {@link SqlException}. */
public interface SourceAdmin {
    /** What the catalog is to do, and what the user is to be told. */
    record Outcome(List<CatalogChange> changes, List<String> notices) {}

    /** Given the source as it has become, {@code leave} cleans up the servers that it has left, and says what could not be. */
    record Move(Outcome outcome, Function<SourceDef, List<String>> leave) {}

    /** Checks the options and the servers, and defines the source with any tables that it has. It changes nothing on them. */
    Outcome create(long id, String name, GivenOptions options);

    /** Likewise for {@code ALTER SOURCE ... SET}. */
    Move alter(SourceDef source, GivenOptions options);

    /** Checks a table that has a {@link Declaration}, and gives it as it is to be stored, followed by its table of errors. */
    default List<TableDef> declare(SourceDef source, TableDef table) {
        throw new SqlException(
                SqlState.READ_ONLY_SQL_TRANSACTION,
                "source \"" + source.name() + "\" is read-only: change " + table.name() + " in its database");
    }

    /** Takes away what a dropped source has left upstream, and says what could not be. */
    List<String> remove(SourceDef source);

    /**
     * Installs or removes the hold on the primary, and gives notices.
     *
     * @param owner the URL of a role that may do so, for this once; null for the source's own
     */
    default List<String> setHold(SourceDef source, @Nullable String owner, boolean installed) {
        throw new SqlException(
                SqlState.FEATURE_NOT_SUPPORTED, "a source of the kind \"" + source.kind() + "\" has no hold");
    }

    /** Installs or removes the function with which the upstream's jobs keep pace. The owner is as for the hold. */
    default void setPace(SourceDef source, @Nullable String owner, boolean installed) {
        throw new SqlException(
                SqlState.FEATURE_NOT_SUPPORTED, "a source of the kind \"" + source.kind() + "\" has no keep_pace()");
    }

    /**
     * What the names mean on the primary now. If several servers say that they are one, all must agree.
     *
     * @param servers those that may be the primary
     */
    UsedNames.Verdict check(UsedNames names, List<ServerUrl> servers);

    /** The time zone of the database's clients that choose none, if a server answers. */
    default Optional<String> defaultZone(SourceDef source) {
        return Optional.empty();
    }
}
