package io.freshet.sql.print;

import io.freshet.core.Check;
import io.freshet.expr.function.Identifiers;
import io.freshet.plan.Catalog;
import io.freshet.plan.CatalogObject;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.ColumnUse;
import io.freshet.plan.InlinedDef;
import io.freshet.plan.InlinedQuery;
import io.freshet.plan.QualifiedName;
import io.freshet.plan.Reference;
import io.freshet.plan.ViewDef;
import io.freshet.plan.Wording;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.syntax.Qualifiers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Writes a stored query so that it means the same if it is stated again now, under any search path. */
public final class QueryText {
    private static final Pattern TAKES_ALL_COLUMNS =
            Pattern.compile("(?i)(select|distinct|all|[.,)])\\s*\\*|\\b(table|natural)\\b");

    private static final Pattern KEYWORDS_BEFORE = Pattern.compile("(?i)(\\btable\\s*)?(\\bonly\\s*)?$");

    private static final int LOOK_BEHIND = 64;

    private final Catalog catalog;
    private final String sql;
    private final List<Reference> references;
    private final boolean keepsWholeRows;

    /** The relations that are no longer written by the names that columns may be qualified with. */
    private final Map<QualifiedName, String> aliases = new HashMap<>();

    private QueryText(Catalog catalog, String sql, List<Reference> references, boolean keepsWholeRows) {
        this.catalog = catalog;
        this.sql = sql;
        this.references = references;
        this.keepsWholeRows = keepsWholeRows;
    }

    public static String of(ViewDef view, Catalog catalog) {
        return new QueryText(catalog, view.sql(), view.meanings(), ColumnUse.usesWholeRows(view.plan()))
                .write(view.words(), view.columns());
    }

    public static String of(InlinedDef definition, Catalog catalog) {
        InlinedQuery query = definition.query();
        return new QueryText(catalog, query.sql(), query.references(), query.usesWholeRows())
                .write(query.wording(), definition instanceof InlinedDef.Function ? List.of() : definition.columns());
    }

    private String write(Wording wording, List<ColumnDef> columns) {
        StringBuilder text = new StringBuilder();
        int at = 0;
        for (Wording.Mention mention : wording.mentions()) {
            Matcher keywords =
                    KEYWORDS_BEFORE.matcher(sql).region(Math.max(at, mention.start() - LOOK_BEHIND), mention.start());
            Check.that(keywords.find(), "the keywords are optional");
            text.append(sql, at, keywords.start()).append(keywords.group(1) == null ? "" : "SELECT * FROM ");
            // A quoted name needs no space around it.
            text.append(!text.isEmpty() && Character.isLetterOrDigit(text.charAt(text.length() - 1)) ? " " : "")
                    .append(write(mention, keywords.group(2) == null ? "" : "ONLY ", wording))
                    .append(
                            mention.end() < sql.length() && Character.isJavaIdentifierPart(sql.charAt(mention.end()))
                                    ? " "
                                    : "");
            at = mention.end();
        }
        text.append(sql, at, sql.length());
        String query = aliases.isEmpty() ? text.toString() : Qualifiers.replace(text.toString(), aliases);
        // A result may take its name from a function.
        boolean callsRenamed = wording.mentions().stream()
                .anyMatch(mention -> mention.use() == Wording.Use.CALL
                        && !nameOf(mention, null).name().equals(mention.meant().name()));
        return (wording.renamesColumns() || callsRenamed) && !columns.isEmpty()
                ? "SELECT * FROM (" + query + ") AS named ("
                        + String.join(", ", Lists.map(columns, column -> Identifiers.quote(column.name()))) + ")"
                : query;
    }

    private String write(Wording.Mention mention, String only, Wording wording) {
        Reference input = references.stream()
                .filter(each -> mention.use() != Wording.Use.CALL && each.isCalled(mention.meant()))
                .findFirst()
                .orElse(null);
        QualifiedName name = nameOf(mention, input);
        String relation = only + name.quoted();
        Optional<String> narrowed = Optional.ofNullable(input)
                .flatMap(this::columnsAsKnown)
                .map(list -> "(SELECT " + list + " FROM " + relation + ")");
        QualifiedName meant = mention.meant();
        if (mention.use() != Wording.Use.RELATION || (narrowed.isEmpty() && name.equals(meant))) {
            return narrowed.orElse(relation);
        }
        // Only their schemas tell namesakes apart.
        boolean hasNamesake = Qualifiers.isOnlyUsedWithSchema(sql, meant)
                && wording.mentions().stream()
                        .anyMatch(other -> other.use() == Wording.Use.RELATION
                                && other.meant().name().equals(meant.name())
                                && !other.meant().equals(meant));
        String alias = hasNamesake ? meant.schema() + "." + meant.name() : meant.name();
        aliases.put(meant, alias);
        return narrowed.orElse(relation) + " AS " + Identifiers.quote(alias);
    }

    private QualifiedName nameOf(Wording.Mention mention, @Nullable Reference input) {
        return Optional.ofNullable(input)
                .map(Reference::relation)
                .or(() -> Optional.ofNullable(mention.inlined()))
                .flatMap(catalog::object)
                .map(CatalogObject::qualifiedName)
                .orElse(mention.meant());
    }

    /** The relation's columns under the names that the query knows, if it would otherwise see others. */
    private Optional<String> columnsAsKnown(Reference input) {
        List<ColumnDef> present = catalog.columnsOf(input.relation());
        List<String> items = new ArrayList<>();
        boolean isRenamed = false;
        for (Reference.Column column : input.columns()) {
            int field = catalog.tableOfRelation(input.relation())
                    .map(table -> input.fieldOf(column, table, catalog))
                    .orElseGet(() -> ColumnDef.indexOf(present, column.name()));
            if (field >= 0) {
                String now = present.get(field).name();
                isRenamed |= !now.equals(column.name());
                items.add(Identifiers.quote(now)
                        + (now.equals(column.name()) ? "" : " AS " + Identifiers.quote(column.name())));
            }
        }
        boolean differs = !items.equals(Lists.map(present, column -> Identifiers.quote(column.name())));
        // A new column would take a name from a parameter or an outer query.
        String lower = sql.toLowerCase(Locale.ROOT);
        boolean mayHide = present.stream()
                .anyMatch(column -> !items.contains(Identifiers.quote(column.name()))
                        && Pattern.compile(
                                        "(?<!\\w)" + Pattern.quote(column.name().toLowerCase(Locale.ROOT)) + "(?!\\w)")
                                .matcher(lower)
                                .find());
        return isRenamed
                        || mayHide
                        || (differs
                                && !keepsWholeRows
                                && TAKES_ALL_COLUMNS.matcher(sql).find())
                ? Optional.of(String.join(", ", items))
                : Optional.empty();
    }
}
