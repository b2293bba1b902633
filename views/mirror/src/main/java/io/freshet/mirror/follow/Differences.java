package io.freshet.mirror.follow;

import io.freshet.core.Check;
import io.freshet.core.Moment;
import io.freshet.core.row.RowBatch;
import io.freshet.mirror.contents.ViewContents;
import io.freshet.runtime.Env;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one view has been sent ahead: the parts of its staged step, and those of its fork. */
final class Differences {
    enum Kind {
        STAGED(ViewContents.LIGHT_BYTES),

        /** Hundreds of forks are switched in one turn of the loop. */
        FORKED(16 << 10);

        /** A difference of up to this size is added up and routed as a small step. A bigger one is sorted ahead. */
        final long smallBytes;

        Kind(long smallBytes) {
            this.smallBytes = smallBytes;
        }
    }

    /** A difference that the store has made the view's next step. */
    record Due(IncomingDifference difference, Moment moment) {}

    private final Env env;
    private final Supplier<ViewContents> empty;
    private final Map<Kind, IncomingDifference> open = new EnumMap<>(Kind.class);
    private @Nullable Due due;

    Differences(Env env, Supplier<ViewContents> empty) {
        this.env = env;
        this.empty = empty;
    }

    void add(Kind kind, int index, RowBatch part) {
        if (index == 0) {
            drop(kind);
            open.put(kind, new IncomingDifference(env, empty.get(), kind.smallBytes));
        }
        Check.notNull(open.get(kind), "the difference of a part").add(index, part);
    }

    void end(Kind kind, Moment moment) {
        due = new Due(Check.notNull(open.remove(kind), "the difference of a step"), moment);
    }

    @Nullable
    Due due() {
        return due;
    }

    void onApplied() {
        due = null;
    }

    void drop(Kind kind) {
        IncomingDifference dropped = open.remove(kind);
        if (dropped != null) {
            dropped.abandon();
        }
    }

    void dropAll() {
        Stream.of(Kind.values()).forEach(this::drop);
        due = null;
    }

    /** Lets go of those that there is no room for. They may never become a step, so the view goes on. */
    void abandonGivenUp() {
        open.values().stream()
                .filter(each -> each.rows() != null && each.rows().isGivenUp())
                .forEach(IncomingDifference::abandon);
    }

    Stream<ViewContents> contents() {
        return Stream.concat(open.values().stream(), Stream.ofNullable(due).map(Due::difference))
                .flatMap(each -> Stream.ofNullable(each.rows()));
    }
}
