package io.freshet.sql.bind;

import io.freshet.catalog.InlinedDef;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.function.Identifiers;
import io.freshet.expr.value.ValueType;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.From;
import io.freshet.sql.ast.Name;
import io.freshet.sql.ast.Query;
import io.freshet.sql.ast.TypeName;
import io.freshet.sql.syntax.Edits;
import io.freshet.sql.syntax.Spans;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Rewrites a stored text, from what its parts are bound to, so that it means the same to somebody who knows only today's catalog. */
final class Respelling implements Transcript {
    /** With a schema before them, these lose their keywords. */
    private static final Pattern SPECIAL_SYNTAX = Pattern.compile("extract|position|substring|overlay|normalize");

    private final Context context;
    private final Spans spans;
    private final Edits edits;
    private final FromSpellings items;
    private final InlinedDef.@Nullable Function own;

    /** A part that is bound again takes the place of what was noted of it. */
    private final Map<Spans.Span, Runnable> pending = new LinkedHashMap<>();

    private final Map<Spans.Span, String> results = new LinkedHashMap<>();
    private final IdentityHashMap<Expr, Expression.Text> strings = new IdentityHashMap<>();
    private final IdentityHashMap<Expression, String> roles = new IdentityHashMap<>();
    private final IdentityHashMap<Name, List<Expression>> calls = new IdentityHashMap<>();

    /** The changes that may give a result another name. */
    private final List<Spans.Span> renamings = new ArrayList<>();

    /** @param own the function whose body it is, if any */
    Respelling(Context context, String text, Spans spans, InlinedDef.@Nullable Function own) {
        this.context = context;
        this.spans = spans;
        this.own = own;
        this.edits = new Edits(text);
        this.items = new FromSpellings(context, spans, edits);
        context.transcript = this;
        context.resolver.reportLiteralsTo(this::literal);
    }

    /** Once the whole text has been bound. */
    String text() {
        pending.values().forEach(Runnable::run);
        items.write();
        spans.correct(edits);
        results.forEach((item, name) -> {
            if (renamings.stream().anyMatch(item::holds)) {
                edits.insert(item.end(), " AS " + Identifiers.quote(name));
            }
        });
        return edits.result();
    }

    private void later(Object part, Consumer<Spans.Span> edit) {
        spans.of(part).ifPresent(span -> pending.put(span, () -> edit.accept(span)));
    }

    private void rename(Spans.Span span, String text) {
        edits.replace(span, text);
        renamings.add(span);
    }

    @Override
    public void item(From item, Namespace names) {
        items.add(item, names);
    }

    @Override
    public void column(Expression.ColumnName column, Scope scope, Expr value) {
        Namespace.Range range =
                column.qualifier().isEmpty() ? null : scope.rangeWith(column.qualifier(), column.name());
        later(column, span -> {
            if (StandIns.isOne(value, context)) {
                rename(span, StandIns.text(value));
            } else if (range != null && items.has(range)) {
                items.qualifierFor(range, column.qualifier())
                        .ifPresent(name -> edits.replace(span, name + "." + Identifiers.quote(column.name())));
            } else if (range != null
                    && own != null
                    && !range.name().equals(own.name().name())) {
                rename(span, "$" + (Field.names(range.fields()).indexOf(column.name()) + 1));
            }
        });
    }

    @Override
    public void row(Expression written, Namespace.Range range) {
        List<String> qualifier = written instanceof Expression.Star(List<String> parts) ? parts : List.of(range.name());
        later(
                written,
                span -> items.qualifierFor(range, qualifier).ifPresent(name -> edits.replace(span, name + ".*")));
    }

    @Override
    public void star(Expression.Star star, Scope scope, boolean isInSelectList) {
        Namespace.Range range = star.qualifier().isEmpty() ? null : scope.range(star.qualifier());
        later(star, span -> {
            Optional<String> list =
                    items.columnsOf(range == null ? scope.names() : Namespace.of(range), isInSelectList);
            if (edits.original(span).equalsIgnoreCase("table")) {
                edits.replace(span, "SELECT " + list.orElse("*") + " FROM");
            } else {
                list.or(() -> Optional.ofNullable(range)
                                .flatMap(named -> items.qualifierFor(named, star.qualifier()))
                                .map(name -> name + ".*"))
                        .ifPresent(text -> edits.replace(span, text));
            }
        });
    }

    @Override
    public void result(Query.Item item, String name) {
        spans.of(item).filter(_ -> !name.equals(ColumnNames.NAMELESS)).ifPresent(span -> results.put(span, name));
    }

    @Override
    public void string(Expression.Text written, Expr value) {
        strings.put(value, written);
    }

    private void literal(Expr unknown, Expr read) {
        if (Evaluator.fold(read) instanceof Expr.Literal(Datum value, SqlType type)) {
            named(unknown, ValueType.of(type).format(value));
        }
    }

    @Override
    public void named(Expr literal, String name) {
        Expression.Text written = strings.get(literal);
        if (written != null) {
            later(written, span -> edits.replace(span, Identifiers.literal(name)));
        }
    }

    @Override
    public void roleByName(Expr literal) {
        Expression.Text written = strings.get(literal);
        if (written != null) {
            String lookup = "CAST(" + Identifiers.literal(written.value()) + "::text AS regrole)";
            roles.put(written, lookup);
            later(written, span -> edits.replace(span, lookup));
        }
    }

    /** After its type, as in {@code regrole 'ann'}, only a literal can stand. */
    @Override
    public void cast(Expression.Cast cast) {
        String lookup = roles.get(cast.operand());
        if (lookup != null) {
            later(cast, span -> edits.replace(span, lookup));
        }
    }

    @Override
    public void type(TypeName name, SqlType type) {
        later(
                name,
                span -> context.databases
                        .presentName(name, type)
                        .ifPresent(now -> rename(span, now + (name.array() ? "[]" : ""))));
    }

    /** A function that has been made since may have the name of the one that is built in. */
    @Override
    public void call(Name name, List<Expression> arguments) {
        calls.put(name, arguments);
        later(name, span -> {
            if (name.schema() == null
                    && !SPECIAL_SYNTAX.matcher(name.name()).matches()
                    && context.catalog().inlined().stream()
                            .anyMatch(each -> each instanceof InlinedDef.Function
                                    && each.name().name().equals(name.name()))) {
                edits.replace(span, Relations.SYSTEM_SCHEMA + "." + edits.original(span));
            }
        });
    }

    /** Arguments of exactly its types choose a function among any overloads. */
    @Override
    public void chose(Name name, InlinedDef.Function function, List<Expr> arguments) {
        later(name, span -> {
            edits.replace(span, function.name().quoted());
            if (!function.name().name().equals(name.name())) {
                renamings.add(span);
                items.renamedCall(name);
            }
            List<Expression> written = calls.getOrDefault(name, List.of());
            boolean isOverloaded = context.catalog().functions(function.name()).size() > 1;
            for (int i = 0; isOverloaded && i < written.size(); i++) {
                SqlType type = function.signature().get(i);
                if (!arguments.get(i).type().isSameType(type)) {
                    spans.of(written.get(i)).ifPresent(argument -> {
                        edits.insert(argument.start(), "CAST(");
                        edits.insert(argument.end(), " AS " + type.toSql() + ")");
                    });
                }
            }
        });
    }

    @Override
    public void dead(Expression part, SqlType type) {
        later(part, span -> rename(span, StandIns.text(Exprs.nullOf(type))));
    }

    @Override
    public void dead(Query.CommonTable table) {
        later(table, span -> edits.replace(span, Identifiers.quote(table.name()) + " AS (SELECT)"));
    }
}
