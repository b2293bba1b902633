package io.freshet.e2e.differential;

import io.freshet.sql.rel.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Makes a failing case smaller, one step at a time, for as long as it fails in the same way. */
final class Shrinker {
    private static final int MAX_TRIALS = 3000;

    private final Function<Case, Outcome> trial;
    private Case smallest;
    private Outcome.Failed failure;
    private int trials;

    private Shrinker(Case failing, Outcome.Failed failure, Function<Case, Outcome> trial) {
        this.smallest = failing;
        this.failure = failure;
        this.trial = trial;
    }

    /** The failure, followed by the smallest script found that shows it. */
    static String report(Case failing, Outcome.Failed failure, Function<Case, Outcome> trial) {
        Shrinker shrinker = new Shrinker(failing, failure, trial);
        Case before;
        do {
            before = shrinker.smallest;
            shrinker.exhaust(Shrinker::fewerViews);
            shrinker.exhaust(Shrinker::fewerWrites);
            shrinker.exhaust(Shrinker::simplerQueries);
        } while (!before.equals(shrinker.smallest));
        return shrinker.failure.kind() + ": " + shrinker.failure.detail() + "\n" + shrinker.smallest;
    }

    /** After a success it goes on from the same place in the new candidates, since the earlier ones just failed. */
    private void exhaust(Function<Case, List<Case>> smaller) {
        List<Case> candidates = smaller.apply(smallest);
        for (int next = 0; next < candidates.size() && trials++ < MAX_TRIALS; ) {
            Case candidate = candidates.get(next);
            if (trial.apply(candidate) instanceof Outcome.Failed failed
                    && failed.kind().equals(failure.kind())) {
                smallest = candidate;
                failure = failed;
                candidates = smaller.apply(smallest);
            } else {
                next++;
            }
        }
    }

    private static List<Case> fewerViews(Case c) {
        List<Case> cases = new ArrayList<>();
        if (c.ranges() > 1) {
            cases.add(new Case(c.aim(), c.tables(), c.views(), c.transactions(), c.ranges() - 1, c.tuning()));
        }
        withoutOne(c.views()).forEach(views -> cases.add(c.withViews(views)));
        withOneChanged(
                        c.views(),
                        v -> Lists.map(
                                withoutOne(v.variants()), kept -> new Case.View(v.name(), v.query(), v.types(), kept)))
                .forEach(views -> cases.add(c.withViews(views)));
        return cases;
    }

    private static List<Case> fewerWrites(Case c) {
        List<List<List<String>>> histories = new ArrayList<>(withoutOne(c.transactions()));
        histories.addAll(withOneChanged(c.transactions(), Shrinker::withoutOne));
        histories.addAll(withOneChanged(c.transactions(), writes -> withOneChanged(writes, Shrinker::fewerRows)));
        return Lists.map(histories, c::withTransactions);
    }

    private static List<String> fewerRows(String write) {
        Matcher insert = Pattern.compile("(.* VALUES )(.*)( ON CONFLICT .*)").matcher(write);
        if (!insert.matches()) {
            return List.of();
        }
        List<String> rows = List.of(insert.group(2).split("(?<=\\)), (?=\\(\\d)", -1));
        return Lists.map(withoutOne(rows), kept -> insert.group(1) + String.join(", ", kept) + insert.group(3));
    }

    private static List<Case> simplerQueries(Case c) {
        return Lists.map(
                withOneChanged(
                        c.views(),
                        v -> Lists.map(
                                v.query().shrinks(), query -> new Case.View(v.name(), query, v.types(), v.variants()))),
                c::withViews);
    }

    /** The list without each item in turn, last first. */
    private static <T> List<List<T>> withoutOne(List<T> items) {
        return IntStream.range(0, items.size())
                .mapToObj(i -> Lists.<T>concat(items.subList(0, i), items.subList(i + 1, items.size())))
                .toList()
                .reversed();
    }

    private static <T> List<List<T>> withOneChanged(List<T> items, Function<T, List<T>> changes) {
        List<List<T>> lists = new ArrayList<>();
        for (int i = 0; i < items.size(); i++) {
            for (T changed : changes.apply(items.get(i))) {
                lists.add(new ArrayList<>(items));
                lists.getLast().set(i, changed);
            }
        }
        return lists;
    }
}
