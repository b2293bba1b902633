package io.freshet.sql.bind;

import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.PostgresCatalog;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.function.Identifiers;
import io.freshet.expr.resolve.Resolver;
import io.freshet.plan.Catalog;
import io.freshet.plan.InlinedDef;
import io.freshet.plan.ObjectKind;
import io.freshet.plan.Plan;
import io.freshet.plan.ViewDef;
import io.freshet.plan.Wording;
import io.freshet.sql.ast.Name;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.syntax.Parser;
import io.freshet.sql.syntax.Spans;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** In a definition, a literal of {@code regclass} or {@code regproc} means the object that it named when it was written, as any other name does. */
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
        if (place == null || !(value instanceof Expr.Literal(Datum.Bytes text, SqlType _)) || !context.bindsAs(6)) {
            return value;
        }
        Matcher written = NAME_AND_PARAMETERS.matcher(text.text());
        if (!written.matches()
                || text.text().matches("[\\d-]+")
                || !type.kind().sqlName().matches("reg(class|proc|procedure)")) {
            return value;
        }
        List<String> parts = Identifiers.parse(written.group(1));
        Name name = new Name(
                parts.size() == 1 ? null : parts.get(parts.size() - 2), parts.getLast(), place.start(), place.end());
        String parameters = Objects.requireNonNullElse(written.group(2), "");
        Optional<Wording.Mention> known = context.text.meaningOf(name);
        known.ifPresent(mention -> context.text.mention(name, mention.use(), mention.meant(), mention.inlined()));
        if (context.text.stored == null && type.kind() == TypeKind.REGCLASS) {
            noteRelation(name);
        } else if (context.text.stored == null) {
            noteFunction(name, parameters);
        }
        Optional<String> now = context.text.presentNameOf(name, context).map(full -> full.quoted() + parameters);
        now.ifPresent(spelling -> context.transcript.named(value, spelling));
        return now.<Expr>map(Exprs::unknown).orElse(value);
    }

    private void noteRelation(Name name) {
        if (name.schema() == null && PostgresCatalog.hasRelation(Relations.SYSTEM_SCHEMA, name.name())) {
            return;
        }
        Catalog catalog = context.catalog();
        new Names(context)
                .relation(name)
                .filter(found -> found.kind() != ObjectKind.INDEX && !wouldCloseACycle(found.id()))
                .ifPresent(found -> {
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
