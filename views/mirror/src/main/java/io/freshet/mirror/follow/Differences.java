package io.freshet.mirror.follow;

import io.freshet.core.Check;
import java.util.EnumMap;
import io.freshet.runtime.Env;
import java.util.List;
import java.util.Map;
import io.freshet.core.Moment;
import org.jspecify.annotations.Nullable;
import io.freshet.core.row.RowBatch;
import java.util.stream.Stream;
import java.util.function.Supplier;
import io.freshet.mirror.contents.ViewContents;

/** What one view has been sent ahead: the parts of its staged step, and those of its fork. */
final class Differences {
    enum Kind {
        STAGED,
        FORKED
    }

    /** Takes a difference that the store has made the view's next step, once it is ready. */
    interface Taker {
        /** Each changed row once. */
        void takeRows(List<RowBatch> rows, Moment moment);

        /** Too many to go through one by one, and all in runs. */
        void takeSorted(ViewContents difference, Moment moment);

        /** There was no room for them. */
        void onLost();
    }

    private record Due(IncomingDifference difference, Moment moment) {}

    private final Env env;
    private final Supplier<ViewContents> empty;
    private final Taker taker;
    private final Map<Kind, IncomingDifference> open = new EnumMap<>(Kind.class);

    /** The next step, while its rows are being sorted. */
    private @Nullable Due due;

    /** Rises when a step that another thread is adding up is no longer wanted. */
    private int drops;

    Differences(Env env, Supplier<ViewContents> empty, Taker taker) {
        this.env = env;
        this.empty = empty;
        this.taker = taker;
    }

    void add(Kind kind, int index, RowBatch part) {
        if (index == 0) {
            drop(kind);
            open.put(kind, new IncomingDifference(env, empty.get()));
        }
        Check.notNull(open.get(kind), "the difference of a part").add(index, part);
    }

    /** The store has made a step of the parts. It sends no later one until it hears that this has been taken. */
    void end(Kind kind, Moment moment) {
        IncomingDifference difference = Check.notNull(open.remove(kind), "the difference of a step");
        ViewContents rows = difference.rows();
        if (rows == null) {
            taker.onLost();
        } else if (rows.isLight()) {
            taker.takeRows(rows.all().addedUp(), moment);
        } else if (rows.isModest()) {
            // Most such are small changes that cancel, and would cost each topic a search.
            int wanted = drops;
            env.<List<RowBatch>>offload(rows.all()::addedUp, sum -> {
                if (drops == wanted) {
                    taker.takeRows(sum, moment);
                }
            });
        } else {
            due = new Due(difference, moment);
            handOnIfSorted();
        }
    }

    void handOnIfSorted() {
        Due next = due;
        ViewContents rows = next == null ? null : next.difference.rows();
        if (next != null && rows != null && rows.sortAll()) {
            due = null;
            taker.takeSorted(rows, next.moment);
        }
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
        drops++;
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
