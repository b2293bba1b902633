package io.freshet.postgres.feed;

import io.freshet.core.codec.Codec;
import io.freshet.plan.TableDef;
import io.freshet.postgres.decode.Followed;
import io.freshet.postgres.log.Origin;
import io.freshet.postgres.log.Standing;
import io.freshet.postgres.server.Layout;
import java.util.List;
import java.util.Optional;

/**
 * Which of the log's tables stands for each published one, and what the server's catalog last said of it. It is kept in the
 * log, and Freshet's catalog is made to follow it.
 *
 * @param revision rises whenever the tables' definitions change
 * @param stamp the publication's
 */
record Ledger(long revision, String stamp, List<Followed> tables) {
    private static final Codec<Ledger> CODEC = Codec.of(Ledger.class);

    /** The log's, unless it has none yet, or was written by a release that kept less evidence. */
    static Optional<Ledger> of(Standing log) {
        Origin origin = log.origin();
        return origin == null || origin.ledger() == null
                ? Optional.empty()
                : Optional.of(CODEC.decode(origin.ledger()));
    }

    byte[] encode() {
        return CODEC.encode(this);
    }

    Layout layout() {
        return new Layout(stamp, tables.stream().map(Followed::published).toList());
    }

    List<TableDef> definitions() {
        return tables.stream().map(Followed::table).toList();
    }

    Ledger with(List<Followed> others) {
        boolean same = others.stream().map(Followed::table).toList().equals(definitions());
        return new Ledger(revision + (same ? 0 : 1), stamp, others);
    }

    /** The position that the log must reach before every table that has been copied can be read. */
    long copiedAt() {
        return tables.stream()
                .filter(table -> !table.isCopying())
                .mapToLong(table -> table.upstream().copiedAt())
                .max()
                .orElse(0);
    }
}
