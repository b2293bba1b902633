package io.freshet.sql.bind;

import io.freshet.catalog.CatalogObject;
import io.freshet.catalog.QualifiedName;
import io.freshet.catalog.Reference;
import io.freshet.catalog.Wording;
import io.freshet.expr.Expr;
import io.freshet.plan.InheritedOrders;
import io.freshet.plan.Plan;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.Name;
import io.freshet.sql.syntax.Spans;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The text that is being bound: a statement's own, or that of a function in it. It collects what its names mean. */
final class BoundText {
    /** What they meant when it was stored, if it has been. */
    final @Nullable Wording stored;

    /** Whether it has a literal such as {@code 'today'}, which a definition reads once. */
    boolean fixesTime;

    private final @Nullable Spans spans;
    private final IdentityHashMap<Expr, Spans.Span> strings = new IdentityHashMap<>();
    private final Map<Integer, Wording.Mention> known = new HashMap<>();
    private final SortedMap<Integer, Wording.Mention> mentions = new TreeMap<>();
    private final Map<Long, Reference> named = new LinkedHashMap<>();

    BoundText(@Nullable Wording stored) {
        this(stored, null);
    }

    /** @param spans those of a definition whose literals name objects for good, as a view's do */
    BoundText(@Nullable Wording stored, @Nullable Spans spans) {
        this.spans = spans;
        this.stored = stored;
        if (stored != null) {
            stored.mentions().forEach(mention -> known.put(mention.start(), mention));
        }
    }

    Optional<Wording.Mention> meaningOf(Name name) {
        return Optional.ofNullable(known.get(name.start()));
    }

    void noteString(Expression.Text written, Expr value) {
        if (spans != null) {
            spans.of(written).ifPresent(span -> strings.put(value, span));
        }
    }

    /** Where a literal stands, if what it names is settled when the text is written. */
    Optional<Spans.Span> placeOf(Expr literal) {
        return Optional.ofNullable(strings.get(literal));
    }

    void mention(Name name, Wording.Use use, QualifiedName meant, @Nullable Long inlined) {
        mentions.put(name.start(), new Wording.Mention(name.start(), name.end(), use, meant, inlined));
    }

    Optional<Wording.Mention> mentionOf(Name name) {
        return Optional.ofNullable(mentions.get(name.start()));
    }

    /** What the relation that a name has just been bound to is called today. A WITH query is none. */
    Optional<QualifiedName> presentNameOf(Name name, Context context) {
        return mentionOf(name)
                .map(mention -> Optional.ofNullable(context.references)
                        .flatMap(references -> references.idOf(mention.meant()))
                        .or(() -> Optional.ofNullable(mention.inlined()))
                        .flatMap(context.catalog()::object)
                        .map(CatalogObject::qualifiedName)
                        .orElse(mention.meant()));
    }

    /** Notes a relation, which the plan may turn out not to show. */
    void name(Plan scan) {
        name(Reference.of(new Plan.Project(scan, List.of())).getFirst());
    }

    void name(Reference relation) {
        named.put(relation.relation(), relation);
    }

    Wording wording(Inlining inlining, boolean renamesColumns) {
        return new Wording(
                List.copyOf(mentions.values()),
                List.copyOf(inlining.editions),
                renamesColumns,
                fixesTime ? true : null);
    }

    /** The ids of the functions that it calls itself. */
    List<Long> functions() {
        return mentions.values().stream()
                .filter(mention -> mention.use() == Wording.Use.CALL)
                .flatMap(mention -> Stream.ofNullable(mention.inlined()))
                .toList();
    }

    /** The relations that it names itself, with the columns that its plan needs. */
    List<Reference> references(Plan plan) {
        Map<Long, Reference> all = new LinkedHashMap<>(named);
        Reference.of(InheritedOrders.ignored(plan)).forEach(read -> all.replace(read.relation(), read));
        return List.copyOf(all.values());
    }
}
