package io.freshet.expr;

import io.freshet.core.codec.Tag;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the values of a type mean, beyond what its kind and modifier say. */
public sealed interface TypeDetail {
    /** A type that a followed database defines. */
    sealed interface Named extends TypeDetail {
        String schema();

        String name();
    }

    /**
     * An enum. Two databases' enums are the same type if they look the same.
     *
     * @param labels in their order
     * @param ids of the labels, which outlast their renaming. No other source has the same, nor this one after a RESYNC.
     */
    @Tag(1)
    record Enumeration(String schema, String name, List<String> labels, List<Long> ids) implements Named {
        public Enumeration {
            labels = List.copyOf(labels);
            ids = List.copyOf(ids);
        }

        /** Whether that is this very enum at another time. */
        public boolean isVersionOf(@Nullable TypeDetail other) {
            return other instanceof Enumeration that && !Collections.disjoint(ids, that.ids);
        }

        /** Whether that is this very enum, unchanged. */
        public boolean isSameVersion(@Nullable TypeDetail other) {
            return other instanceof Enumeration that && equals(that) && ids.equals(that.ids);
        }

        /** What one of this version's labels is called in a later one. Any other text is left as it is. */
        public String labelIn(Enumeration later, String label) {
            for (int own = 0; own < labels.size(); own++) {
                int place = labels.get(own).equals(label) ? later.ids.indexOf(ids.get(own)) : -1;
                if (place >= 0) {
                    return later.labels.get(place);
                }
            }
            return label;
        }

        /** With those labels of another too that have these ids. A query then knows a label under several ids. */
        public Enumeration keeping(Enumeration other, Set<Long> kept) {
            List<String> all = new ArrayList<>(labels);
            List<Long> allIds = new ArrayList<>(ids);
            for (int place = 0; place < other.ids.size(); place++) {
                if (kept.contains(other.ids.get(place))) {
                    all.add(other.labels.get(place));
                    allIds.add(other.ids.get(place));
                }
            }
            return new Enumeration(schema, name, all, allIds);
        }

        /** These labels, with the ids that another enum has for what they were last called. */
        public Enumeration carriedTo(Enumeration other, Enumeration last) {
            List<String> kept = new ArrayList<>();
            List<Long> otherIds = new ArrayList<>();
            for (String label : new LinkedHashSet<>(labels)) {
                int place = other.labels.indexOf(last.labelIn(other, labelIn(last, label)));
                if (place >= 0) {
                    kept.add(label);
                    otherIds.add(other.ids.get(place));
                }
            }
            return new Enumeration(schema, name, kept, otherIds);
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Enumeration that
                    && schema.equals(that.schema)
                    && name.equals(that.name)
                    && labels.equals(that.labels);
        }

        @Override
        public int hashCode() {
            return Objects.hash(schema, name, labels);
        }
    }

    /**
     * A type of which Freshet has only the server's text.
     *
     * @param exactEquality whether two values are equal exactly when their texts are
     * @param holdsNames true if a part of it is of a type such as {@code regclass}, and otherwise null
     * @param hasOwnDelimiter true if PostgreSQL puts something else than a comma between them in an array, and otherwise null
     */
    @Tag(2)
    record Opaque(
            String schema,
            String name,
            boolean composite,
            boolean exactEquality,
            @Nullable Boolean holdsNames,
            @Nullable Boolean hasOwnDelimiter)
            implements Named {}

    /**
     * How a database counts and writes {@code money}.
     *
     * @param digits how many of an amount's digits are after the point
     * @param grouping how many digits stand between separators
     * @param positive an amount as it is written, with {@code #} for its number
     */
    @Tag(3)
    record Currency(int digits, String point, String separator, int grouping, String positive, String negative)
            implements TypeDetail {
        /** That of the C locale, which money has unless it says otherwise. */
        public static final Currency C = new Currency(2, ".", ",", 3, "$#", "-$#");
        /** For reading what any database has written. It takes all the digits, and passes over everything else. */
        public static final Currency ANY = new Currency(0, "", "", 3, "#", "-#");
    }

    /** The default collation of a followed database, by which {@code citext} ignores case and {@code jsonb} orders strings. */
    @Tag(4)
    record DatabaseCollation(Collation collation) implements TypeDetail {}

    /**
     * The time zone in which a {@code timestamptz} is read, written and taken apart. Only an operand has one, for the
     * operation that needs it, and no column does.
     */
    @Tag(5)
    record Zone(String name) implements TypeDetail {}

    /**
     * Marks an array, and not its element, as one of the catalogs' whose first index is 0.
     *
     * @param isVector whether it is an {@code int2vector} or an {@code oidvector}, and not an array that was cast from one
     */
    @Tag(10)
    record FromZero(boolean isVector) implements TypeDetail {}
}
