package io.freshet.bench.data;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One of several copies of a workload on one cluster. Each has sources and views of its own, whose names end in its
 * number, and a driver of its own. Unless all are one {@link Firm}, some of its views join its shipments to the next copy's carriers.
 *
 * @param number from 1; the first copy has the workload's own names
 */
public record Copy(int number, int count, boolean ofOneFirm) {
    public static final Copy ALONE = new Copy(1, 1, false);

    /** The table that a copy reads from the next one. */
    public static final Table BORROWED = Table.CARRIERS;

    /** Of the views that could cross to the next copy, one in this many does. */
    private static final int CROSSING_EVERY = 4;

    private static final Pattern QUALIFIED = Pattern.compile(
            Arrays.stream(Source.values()).map(Source::sqlName).collect(Collectors.joining("|", "\\b(", ")\\.")));
    private static final Pattern READ = Pattern.compile("(?:FROM|JOIN) (\\w+)\\b");

    /** The workload's name for a view of any copy. */
    public static String plain(String view) {
        int suffix = view.lastIndexOf("_copy");
        return suffix < 0 ? view : view.substring(0, suffix);
    }

    public boolean isAlone() {
        return count == 1;
    }

    public Copy next() {
        return new Copy(number % count + 1, count, ofOneFirm);
    }

    public List<Copy> all() {
        return IntStream.rangeClosed(1, count)
                .mapToObj(each -> new Copy(each, count, ofOneFirm))
                .toList();
    }

    /** Whether it reads the next copy's {@link #BORROWED}. */
    public boolean borrows() {
        return !isAlone() && !ofOneFirm;
    }

    /** Whether a view has rows that only other drivers have recorded. */
    public boolean shares(String view) {
        return ofOneFirm && Firm.isFirmWide(view);
    }

    /** Writes a generated value, which is not NULL, as this copy has it. */
    public void append(Column column, int value, StringBuilder out) {
        column.format().append(ofOneFirm ? Firm.place(this, column, value) : value, out);
    }

    public String source(Source source) {
        return source.sqlName() + suffix();
    }

    public String table(Table table) {
        return source(table.source()) + "." + table.sqlName();
    }

    /** The statement, on this copy's tables. */
    public String sql(String statement) {
        return QUALIFIED.matcher(statement).replaceAll("$1" + suffix() + ".");
    }

    /** This copy's views, each after those that it reads. */
    public List<Workload.View> views(Workload workload) {
        if (ofOneFirm) {
            return Firm.views(this);
        }
        List<Workload.View> plain = workload.views();
        Set<String> names = plain.stream().map(Workload.View::name).collect(Collectors.toSet());
        List<Workload.View> views = new ArrayList<>();
        int couldCross = 0;
        for (Workload.View view : plain) {
            String query = reading(names, sql(view.query()));
            if (mayCross(view) && couldCross++ % CROSSING_EVERY == 0) {
                query = query.replace(table(BORROWED), next().table(BORROWED));
            }
            views.add(new Workload.View(view.name() + suffix(), query));
        }
        return views;
    }

    /** The query, on this copy's own of these views. */
    String reading(Set<String> views, String query) {
        return READ.matcher(query).replaceAll(read -> read.group() + (views.contains(read.group(1)) ? suffix() : ""));
    }

    private static boolean mayCross(Workload.View view) {
        return view.query().contains(BORROWED.qualifiedName())
                && view.query().contains(Table.SHIPMENTS.qualifiedName())
                && !Workload.isAlwaysEmpty(view.name());
    }

    String suffix() {
        return number == 1 ? "" : "_copy" + number;
    }
}
