package io.freshet.connect.api;

import io.freshet.core.SqlException;
import io.freshet.plan.CatalogChange;
import io.freshet.plan.PostgresSourceDef;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One kind of upstream, as a gateway's statements need it. Every method blocks, and refuses with a {@link SqlException}. */
public interface SourceAdmin {
    /** What the catalog is to do, and what the user is to be told. */
    record Outcome(List<CatalogChange> changes, List<String> notices) {}

    /** Given the source as it has become, {@code leave} cleans up the servers that it has left, and says what could not be. */
    record Move(Outcome outcome, Function<PostgresSourceDef, List<String>> leave) {}

    /**
     * The URLs that a statement gives.
     *
     * @param unlimitedSlots whether it accepts a server whose disk the source could fill
     */
    record Listing(String primary, List<String> standbys, boolean unlimitedSlots) {}

    /** Checks the servers, and describes the publication's tables. It changes nothing on them. */
    Outcome create(long id, String name, Listing servers, String publication);

    /** Checks other servers for the source. */
    Move move(PostgresSourceDef source, Listing servers);

    /** Takes away what a dropped source has left upstream, and says what could not be. */
    List<String> remove(PostgresSourceDef source);

    /**
     * Installs or removes the hold on the primary, and gives notices.
     *
     * @param owner the URL of a role that may do so, for this once; null for the source's own
     */
    List<String> setHold(PostgresSourceDef source, @Nullable String owner, boolean installed);

    /**
     * What the names mean on the primary now. If several servers say that they are one, all must agree.
     *
     * @param servers those that may be the primary
     */
    UsedNames.Verdict check(UsedNames names, List<PostgresSourceDef.Server> servers);

    /** The time zone of the database's clients that choose none, if a server answers. */
    Optional<String> defaultZone(PostgresSourceDef source);
}
