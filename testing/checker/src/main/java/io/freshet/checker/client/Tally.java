package io.freshet.checker.client;

import io.freshet.checker.judge.Promise;
import io.freshet.checker.judge.Sighting;
import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.Rows;
import io.freshet.checker.model.View;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** A view of one row of numbers, which by themselves show whether it is right. It is for tables that no ledger replays. */
public abstract class Tally implements Witness {
    final Context context;
    private final View view;
    private final Promise promise;

    Tally(Context context, View view, Promise promise) {
        this.context = context;
        this.view = view;
        this.promise = promise;
    }

    /** Whether the row can be right. */
    abstract boolean holds(long[] row);

    /** Takes a row that holds, and that a subscriber was shown. */
    void reached(Sighting sighting, long[] row) {}

    final View view() {
        return view;
    }

    /** One that stays at each gateway, and one that keeps resuming. */
    final List<Subscriber> subscribers() {
        List<Subscriber> all = new ArrayList<>();
        for (int home = 0; home < context.gateways().all().size(); home++) {
            all.add(new Subscriber(context, view, Subscriber.Route.COPY, Subscriber.Style.RESIDENT, home, this));
        }
        all.add(new Subscriber(context, view, Subscriber.Route.HTTP, Subscriber.Style.GUEST, 0, this));
        return all;
    }

    @Override
    public final void saw(Sighting sighting, Promise order, Frontier least) {
        context.judge().sawInOrder(sighting, order, least);
        Rows rows = sighting.rows();
        if (rows != null && judge(sighting.toString(), rows)) {
            reached(sighting, numbersOf(rows));
        }
    }

    final boolean judge(String where, Rows rows) {
        boolean isOneRow = List.copyOf(rows.counts().values()).equals(List.of(1L));
        return context.verdict()
                .check(promise, isOneRow && holds(numbersOf(rows)), () -> where + ": " + view.name() + " has " + rows);
    }

    private static long[] numbersOf(Rows rows) {
        Set<String> lines = rows.counts().keySet();
        return Arrays.stream(lines.iterator().next().split("\t", -1))
                .mapToLong(Long::parseLong)
                .toArray();
    }
}
