package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.InlinedDef;
import io.freshet.catalog.ObjectKind;
import io.freshet.catalog.QualifiedName;
import io.freshet.catalog.ViewDef;
import io.freshet.catalog.Wording;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.PostgresCatalog;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.expr.TypeKind;
import io.freshet.expr.function.Identifiers;
import io.freshet.expr.resolve.Resolver;
import io.freshet.expr.value.ArrayValues;
import io.freshet.expr.value.ValueType;
import io.freshet.plan.Plan;
import io.freshet.sql.ast.Name;
import io.freshet.sql.ast.TypeName;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.syntax.Parser;
import io.freshet.sql.syntax.Spans;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.PrimitiveIterator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** In a definition, a literal of {@code regclass} or its like means the object that it named when it was written, as any other name does. */
final class NamingLiterals {
    private static final Pattern NAME_AND_PARAMETERS =
            Pattern.compile("(?s)((?:\"[^\"]*+\"|[^\"(])++)(\\(.*\\)\\s*+)?");

    private final Context context;

    NamingLiterals(Context context) {
        this.context = context;
    }

    /** The literal, with the full name that its object has today. Any other value is itself. */
    Expr current(Expr value, SqlType type) {
        Spans.Span place = context.text.placeOf(value).orElse(null);
        if (place == null || !(value instanceof Expr.Literal(Datum.Bytes text, SqlType _))) {
            return value;
        }
        if (type.kind() == TypeKind.REGROLE && !text.text().matches("[0-]")) {
            // PostgreSQL refuses it too. Those that release 0.4.0 stored are looked up at each use.
            if (context.text.stored == null) {
                throw new SqlError(
                                SqlState.FEATURE_NOT_SUPPORTED,
                                "constant of the type regrole cannot be used here",
                                "To look the role up at each use, cast its name to text first.")
                        .toException();
            }
            context.transcript.roleByName(value);
            return value;
        }
        TypeKind kind = type.scalar().kind();
        // Each element is noted under an offset of its own, within the literal.
        PrimitiveIterator.OfInt offsets =
                IntStream.range(place.start(), place.end()).iterator();
        UnaryOperator<Datum> renamed = each -> each.isNull()
                ? each
                : current(each.text(), kind, new Spans.Span(offsets.nextInt(), place.end()))
                        .<Datum>map(Datum::of)
                        .orElse(each);
        ValueType texts = ValueType.of(type.isArray() ? SqlType.TEXT.array() : SqlType.TEXT);
        Datum written = texts.parse(text.text());
        String now = texts.format(type.isArray() ? ArrayValues.map(written, renamed) : renamed.apply(written));
        context.transcript.named(value, now);
        return Exprs.unknown(now);
    }

    private Optional<String> current(String text, TypeKind kind, Spans.Span place) {
        Matcher written = NAME_AND_PARAMETERS.matcher(text);
        if (!written.matches() || text.matches("[\\d-]+")) {
            return Optional.empty();
        }
        String parameters = Objects.requireNonNullElse(written.group(2), "");
        Function<Consumer<Name>, Optional<String>> notedBy =
                note -> follow(Identifiers.parse(written.group(1)), place, note).map(now -> now + parameters);
        return switch (kind) {
            case REGCLASS -> notedBy.apply(this::noteRelation);
            case REGNAMESPACE -> notedBy.apply(this::noteSchema);
            case REGROLE -> notedBy.apply(this::noteRole);
            case REGPROC, REGPROCEDURE -> notedBy.apply(name -> noteFunction(name, parameters));
            case REGTYPE -> currentType(text);
            default -> Optional.empty();
        };
    }

    /** What the object is called today, as SQL. A text that is new first has it noted. */
    private Optional<String> follow(List<String> parts, Spans.Span place, Consumer<Name> note) {
        Name name = new Name(
                parts.size() == 1 ? null : parts.get(parts.size() - 2), parts.getLast(), place.start(), place.end());
        context.text
                .meaningOf(name)
                .ifPresent(known -> context.text.mention(name, known.use(), known.meant(), known.inlined()));
        if (context.text.stored == null) {
            note.accept(name);
        }
        return context.text
                .mentionOf(name)
                .filter(mention -> mention.use() == Wording.Use.SCHEMA || mention.use() == Wording.Use.UNHELD)
                .map(Wording.Mention::inlined)
                .map(id -> context.catalog()
                        .object(id)
                        .orElseThrow(() -> dropped(name))
                        .quoted())
                .or(() -> context.text.presentNameOf(name, context).map(QualifiedName::quoted));
    }

    private static SqlException dropped(Name name) {
        return new SqlException(
                SqlState.UNDEFINED_OBJECT, "\"" + name.name() + "\", which a definition names, has been dropped");
    }

    /** Looking an enum up notes it with the definition, as for a cast. */
    private Optional<String> currentType(String text) {
        try {
            TypeName name = Parser.parseType(text);
            // The catalogs list an enum in public, unless an earlier source has one of its name.
            return context.databases.type(name).scalar().detail() instanceof TypeDetail.Enumeration now
                            && !now.name().equals(name.lastName())
                    ? Optional.of(new QualifiedName(Catalog.PUBLIC, now.name()).quoted() + (name.array() ? "[]" : ""))
                    : Optional.empty();
        } catch (SqlException _) {
            // The catalogs know more types than a query can compute with.
            return Optional.empty();
        }
    }

    private void noteSchema(Name name) {
        context.catalog()
                .schemaNamed(name.name())
                .filter(id -> name.schema() == null && context.catalog().isMade(id))
                .ifPresent(schema -> note(name, Wording.Use.SCHEMA, schema));
    }

    private void noteRole(Name name) {
        context.catalog()
                .roles()
                .find(name.name())
                .filter(_ -> name.schema() == null)
                .ifPresent(role -> note(name, Wording.Use.UNHELD, role.id()));
    }

    private void note(Name name, Wording.Use use, long object) {
        context.text.mention(name, use, new QualifiedName(Catalog.PUBLIC, name.name()), object);
    }

    private void noteRelation(Name name) {
        if (name.schema() == null && PostgresCatalog.hasRelation(Relations.SYSTEM_SCHEMA, name.name())) {
            return;
        }
        Catalog catalog = context.catalog();
        new Names(context)
                .relation(name)
                .filter(found -> !wouldCloseACycle(found.id()))
                .ifPresent(found -> {
                    if (found.kind() == ObjectKind.INDEX) {
                        // A view's replacement may drop it, when nothing can be refused any more.
                        note(name, Wording.Use.UNHELD, found.id());
                        return;
                    }
                    context.text.mention(
                            name,
                            Wording.Use.RELATION_WITH_ALIAS,
                            found.qualifiedName(),
                            found.kind() == ObjectKind.VIEW ? found.id() : null);
                    catalog.viewOfRelation(found.id())
                            .<Plan>map(ViewDef::scan)
                            .or(() -> catalog.table(found.qualifiedName().schema(), found.name())
                                    .map(Plan.TableScan::new))
                            .ifPresent(context.text::name);
                });
    }

    /** A view may not depend on itself, so its own name stays a mere name. */
    private boolean wouldCloseACycle(long relation) {
        return context.inlining.isOpen(relation);
    }

    private void noteFunction(Name name, String parameters) {
        if (name.schema() == null && !Resolver.overloadsOf(name.name()).isEmpty()) {
            return;
        }
        List<InlinedDef.Function> found = new FunctionChoice(context)
                .candidates(name).stream()
                        .filter(function -> parameters.isEmpty()
                                || function.signature()
                                        .equals(Lists.map(
                                                Parser.parseHeader(parameters + " RETURNS int")
                                                        .header()
                                                        .parameters(),
                                                parameter -> context.databases
                                                        .type(parameter.type())
                                                        .withoutModifier())))
                        .toList();
        if (found.size() == 1) {
            context.text.mention(
                    name,
                    Wording.Use.CALL,
                    found.getFirst().name(),
                    found.getFirst().id());
        }
    }
}
