package io.freshet.sql.bind;

import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys of grouping sets by their {@link Simplified} forms, which is how PostgreSQL's planner looks for them. Of keys with the
 * same form it finds the first among the results and the order's items, which so stands for the others too.
 */
final class SimplifiedKeys {
    private static final Set<SqlType> STRINGS = Set.of(SqlType.TEXT, SqlType.VARCHAR);

    /** Once the rows are grouped, a key that every set has is unlike one that some set leaves out. */
    private record GroupedForm(Expr simple, boolean inEverySet) {}

    private final Predicate<Column> isInEverySet;
    private final Map<Expr, Column> firsts = new HashMap<>();
    private final Map<GroupedForm, Column> groupedFirsts = new HashMap<>();

    /** The key that is read for each form and each key's column, unless that is the column itself. */
    private final Map<Expr, Column> replacements = new HashMap<>();

    private final Map<Expr, Expr> firstsAlike = new HashMap<>();

    /** Each key's form without the casts that change no value, which a sort doesn't see. */
    private final Map<Expr, GroupedForm> sortedForms = new HashMap<>();

    SimplifiedKeys(Predicate<Column> isInEverySet) {
        this.isInEverySet = isInEverySet;
    }

    /** Keys must come in PostgreSQL's order, with {@link Unwritten}'s marks. */
    void add(Expr spelling, Column key) {
        Expr simple = Simplified.of(spelling);
        if (Exprs.columns(simple).isEmpty()) {
            return;
        }
        Column first = firsts.computeIfAbsent(simple, _ -> key);
        Stream.of(simple, key).filter(form -> !form.equals(first)).forEach(form -> replacements.put(form, first));
        firstsAlike.put(key, groupedFirsts.computeIfAbsent(new GroupedForm(simple, isInEverySet.test(key)), _ -> key));
        Expr sorted = Exprs.transform(Unwritten.plain(simple), SimplifiedKeys::withoutRelabelling);
        sortedForms.put(key, new GroupedForm(sorted, isInEverySet.test(key)));
    }

    /** The keys that PostgreSQL may sort by in place of this value. */
    Stream<Expr> sortedFor(Expr value) {
        GroupedForm form = sortedForms.get(value);
        return Stream.concat(
                Stream.of(firstAlike(value)),
                sortedForms.keySet().stream()
                        .filter(key -> Objects.equals(sortedForms.get(key), form)
                                && !firstAlike(key).equals(firstAlike(value))));
    }

    private static Expr withoutRelabelling(Expr node) {
        if (!(node instanceof Expr.Cast(Expr operand, SqlType type, boolean _))) {
            return node;
        }
        SqlType from = operand.type().withoutModifier();
        return type.equals(from) || (STRINGS.contains(type) && STRINGS.contains(from)) ? operand : node;
    }

    /** The first key that simplifies to this, if any does. */
    @Nullable
    Column keyFor(Expr simple) {
        return firsts.get(simple);
    }

    /** Whether no expression would be changed. */
    boolean isEmpty() {
        return replacements.isEmpty();
    }

    /** The key that PostgreSQL takes for this one once the rows are grouped. Any other value is itself. */
    Expr firstAlike(Expr value) {
        return firstsAlike.getOrDefault(value, value);
    }

    /**
     * The expression without its marks, and with the keys that show once it is simplified.
     *
     * @param afterWindows whether it is computed above a window, where a column that every set has is not a key's part
     */
    Expr matchedIn(Expr marked, boolean afterWindows) {
        if (isEmpty()) {
            return Unwritten.plain(marked);
        }
        Expr simple = Simplified.of(marked);
        Expr matched = Unwritten.plain(withKeys(simple, afterWindows));
        return matched.equals(Unwritten.plain(simple)) ? Unwritten.plain(marked) : matched;
    }

    private Expr withKeys(Expr simple, boolean afterWindows) {
        if (afterWindows && firstsAlike.containsKey(simple)) {
            return firstAlike(simple);
        }
        Column key = replacements.get(simple);
        boolean apart = key != null
                && afterWindows
                && !(simple instanceof Column)
                && Exprs.anyMatch(simple, part -> part instanceof Column column && isInEverySet.test(column));
        return key != null && !apart ? key : Unwritten.bare(simple).mapChildren(child -> withKeys(child, afterWindows));
    }
}
