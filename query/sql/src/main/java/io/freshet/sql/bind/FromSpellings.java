package io.freshet.sql.bind;

import io.freshet.catalog.QualifiedName;
import io.freshet.core.Check;
import io.freshet.expr.Expr;
import io.freshet.expr.function.Identifiers;
import io.freshet.sql.ast.From;
import io.freshet.sql.ast.Name;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.syntax.Edits;
import io.freshet.sql.syntax.Spans;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the FROM items of a stored query so that each shows its columns under the names that the query knows. That takes only an
 * alias with a list, so a table keeps its key and its whole row. No alias can leave a column out, so stars are written out.
 */
final class FromSpellings {
    /** Well below the length at which a name is cut. */
    private static final int LONGEST_NAME_BYTES = 48;

    private final Context context;
    private final Spans spans;
    private final Edits edits;

    /** No column that the query doesn't know may have one of these names, and nothing that is made up. */
    private final Set<String> words;

    private final List<Item> items = new ArrayList<>();
    private final IdentityHashMap<From, Item> byNode = new IdentityHashMap<>();
    private final IdentityHashMap<Namespace.Range, Item> byRange = new IdentityHashMap<>();

    private final class Item {
        final From node;

        /** The columns that the query knows. */
        final List<Field> fields;

        /** Null if it has no name. */
        final Namespace.@Nullable Range range;

        /** A relation's name and columns as they are today. */
        @Nullable
        QualifiedName relation;

        List<Field> present;

        boolean needsAlias;
        boolean needsDistinctNames;

        Item(From node, Namespace names) {
            this.node = node;
            this.fields = names.fields();
            this.present = fields;
            this.range = isBareJoin() || names.ranges().isEmpty()
                    ? null
                    : names.ranges().getFirst();
        }

        boolean isBareJoin() {
            return node instanceof From.Joined && node.alias() == null;
        }

        /** The columns that it has today, under the names that they have without its alias. */
        List<Field> slots() {
            if (!(node instanceof From.Joined join)) {
                return present;
            }
            Item left = itemOf(join.left());
            Item right = itemOf(join.right());
            List<String> merged = switch (join.condition()) {
                case From.On _ -> List.of();
                case From.Using(List<String> columns) -> columns;
                case From.Natural _ -> FromBinder.commonNames(left.fields, right.fields);
            };
            return Stream.concat(
                            Field.zip(merged, Field.values(fields.subList(0, merged.size()))).stream(),
                            Lists.concat(left.shown(), right.shown()).stream()
                                    .filter(field -> !merged.contains(field.name())))
                    .toList();
        }

        /** The same under the names that they must have. */
        List<Field> shown() {
            List<Field> slots = slots();
            if (isBareJoin()) {
                return slots;
            }
            List<Expr> known = Field.values(fields);
            Set<String> taken = new HashSet<>();
            List<Field> shown = new ArrayList<>();
            for (Field slot : slots) {
                int place = known.indexOf(slot.value());
                String name = place < 0 ? slot.name() : fields.get(place).name();
                boolean clashes = place < 0
                        ? words.contains(name) || Field.names(fields).contains(name) || isJoinedBy(name)
                        : !taken.add(name) && needsDistinctNames;
                shown.add(new Field(clashes ? unusedName(shown.size()) : name, slot.value()));
            }
            return shown;
        }

        private String unusedName(int place) {
            return unused(ownName() + " " + (place + 1));
        }

        boolean hasOtherColumns() {
            return !Field.values(slots()).equals(Field.values(fields));
        }

        /** The list that its alias needs. It doesn't tell what the columns are called that the query never knew. */
        List<String> list() {
            List<Field> slots = slots();
            List<Field> shown = shown();
            From.Alias alias = node.alias();
            int length = Math.min(alias == null ? 0 : alias.columns().size(), slots.size());
            for (int place = length; place < slots.size(); place++) {
                length = shown.get(place).name().equals(slots.get(place).name()) ? length : place + 1;
            }
            List<Expr> known = Field.values(fields);
            return IntStream.range(0, length)
                    .mapToObj(place -> known.contains(shown.get(place).value())
                            ? shown.get(place).name()
                            : unusedName(place))
                    .toList();
        }

        /** Whether it gets an alias where it had none. */
        boolean gainsAlias() {
            return node.alias() == null
                    && (needsAlias
                            || (hasNamesake()
                                    && items.stream()
                                            .anyMatch(other -> other.relation != null && other.hasOtherColumns()))
                            || (relation != null
                                    && range != null
                                    && !relation.equals(new QualifiedName(
                                            Objects.requireNonNullElse(range.schema(), ""), range.name())))
                            || !list().isEmpty());
        }

        /** Only their schemas tell such relations apart. */
        boolean hasNamesake() {
            Namespace.Range own = range;
            return own != null
                    && own.schema() != null
                    && items.stream()
                            .anyMatch(other -> other.range != null
                                    && other.range.name().equals(own.name())
                                    && !own.schema().equals(other.range.schema()));
        }

        /** What its columns are qualified with. */
        String name() {
            needsAlias |= range == null;
            return Identifiers.quote(ownName());
        }

        /** Subqueries that are written alike must stay so, and therefore get the same names. */
        private String ownName() {
            if (range == null) {
                return unused("item "
                        + (Lists.<Item, From>map(items, item -> item.node).indexOf(node) + 1));
            }
            return hasNamesake() ? unused(range.schema() + "." + range.name()) : range.name();
        }

        String column(Field field, boolean keepsName) {
            needsDistinctNames = true;
            String shown = shown().stream()
                    .filter(slot -> slot.value().equals(field.value()))
                    .findFirst()
                    .orElseThrow()
                    .name();
            return name() + "." + Identifiers.quote(shown)
                    + (keepsName && !shown.equals(field.name()) ? " AS " + Identifiers.quote(field.name()) : "");
        }
    }

    FromSpellings(Context context, Spans spans, Edits edits) {
        this.context = context;
        this.spans = spans;
        this.edits = edits;
        this.words = edits.words();
    }

    private boolean isJoinedBy(String column) {
        return items.stream()
                .anyMatch(item -> item.node instanceof From.Joined join
                        && join.condition() instanceof From.Natural
                        && FromBinder.commonNames(itemOf(join.left()).fields, itemOf(join.right()).fields)
                                .contains(column));
    }

    /** A name that the text doesn't have, and that is short enough to be read whole. */
    private String unused(String wanted) {
        String name = wanted.getBytes(StandardCharsets.UTF_8).length > LONGEST_NAME_BYTES
                ? "item " + Math.abs(wanted.hashCode() / 2)
                : wanted;
        while (words.contains(name)) {
            name += "_";
        }
        return name;
    }

    void add(From node, Namespace names) {
        if (node instanceof From.Joined join
                ? !byNode.containsKey(join.left())
                : spans.of(node).isEmpty()) {
            return;
        }
        Item item = new Item(node, names);
        if (node instanceof From.Relation relation && item.range != null) {
            item.relation = context.text.presentNameOf(relation.name(), context).orElse(null);
            item.present = item.relation == null ? item.fields : context.rows.fieldsOf(item.range);
        }
        items.remove(byNode.put(node, item));
        items.add(item);
        if (item.range != null) {
            byRange.put(item.range, item);
        }
    }

    boolean has(Namespace.Range range) {
        return byRange.containsKey(range);
    }

    /** A function in FROM gives its rows its own name. */
    void renamedCall(Name name) {
        items.stream()
                .filter(item -> item.node instanceof From.TableFunction call
                        && call.name().start() == name.start())
                .forEach(item -> item.needsAlias = true);
    }

    /** What to write in place of a qualifier, if it will not do any more. */
    Optional<String> qualifierFor(Namespace.Range range, List<String> written) {
        return Optional.ofNullable(byRange.get(range))
                .filter(item -> item.node.alias() == null)
                .filter(item -> item.gainsAlias() && (item.hasNamesake() || written.size() > 1))
                .map(Item::name);
    }

    /** What to write in place of a star over these names, if it would give other columns now. */
    Optional<String> columnsOf(Namespace names, boolean keepsNames) {
        List<Item> visible = items.stream()
                .filter(item -> item.range == null
                        ? !item.isBareJoin() && item.fields.stream().anyMatch(names.fields()::contains)
                        : names.ranges().stream().map(byRange::get).anyMatch(item::equals))
                .toList();
        if (visible.stream().noneMatch(Item::hasOtherColumns)) {
            return Optional.empty();
        }
        List<String> list = new ArrayList<>();
        List<Field> left = names.fields();
        while (!left.isEmpty()) {
            Field field = left.getFirst();
            Item item = visible.stream()
                    .filter(each -> each.fields.contains(field))
                    .findFirst()
                    .orElse(null);
            boolean isWhole =
                    item != null && !item.hasOtherColumns() && Collections.indexOfSubList(left, item.fields) == 0;
            if (item != null && isWhole) {
                list.add(item.name() + ".*");
            } else if (StandIns.isOne(field.value(), context)) {
                list.add(StandIns.text(field.value()) + (keepsNames ? " AS " + Identifiers.quote(field.name()) : ""));
            } else {
                // A column that USING has made of two belongs to neither.
                list.add(item == null ? Identifiers.quote(field.name()) : item.column(field, keepsNames));
            }
            left = left.subList(item != null && isWhole ? item.fields.size() : 1, left.size());
        }
        return Optional.of(String.join(", ", list));
    }

    /** Once all that refers to the items has been written. */
    void write() {
        for (Item item : items) {
            QualifiedName now = item.relation;
            if (item.node instanceof From.Relation relation && now != null) {
                spans.of(relation.name()).ifPresent(span -> edits.replace(span, now.quoted()));
            }
            if (item.node instanceof From.Joined join && join.condition() instanceof From.Natural) {
                writeNatural(join);
            }
            From.Alias alias = item.node.alias();
            List<String> list = item.list();
            String columns = list.isEmpty() ? "" : parenthesized(list);
            if (item.gainsAlias()) {
                spans.of(item.node).ifPresent(span -> edits.insert(span.end(), " AS " + item.name() + columns));
            } else if (alias != null && !list.equals(alias.columns())) {
                spans.of(alias).ifPresent(span -> edits.replace(span, "AS " + item.name() + columns));
            }
        }
    }

    private void writeNatural(From.Joined join) {
        Item left = itemOf(join.left());
        Item right = itemOf(join.right());
        List<String> common = FromBinder.commonNames(left.fields, right.fields);
        if (left.hasOtherColumns() || right.hasOtherColumns()) {
            spans.of(join.condition()).ifPresent(keyword -> edits.replace(keyword, ""));
            spans.of(join.right())
                    .ifPresent(span ->
                            edits.insert(span.end(), common.isEmpty() ? " ON true" : " USING" + parenthesized(common)));
        }
    }

    private Item itemOf(From side) {
        return Check.notNull(byNode.get(side), "a side of a join");
    }

    private static String parenthesized(List<String> names) {
        return " (" + String.join(", ", Lists.map(names, Identifiers::quote)) + ")";
    }
}
