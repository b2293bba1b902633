package io.freshet.postgres.decode;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.connect.api.Keys;
import io.freshet.connect.api.Part;
import io.freshet.core.Check;
import io.freshet.core.Hashing;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import io.freshet.postgres.server.Layout;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A published table, and its counterpart in Freshet, whose visible columns have the same names.
 *
 * @param earlier how the table was where the log stood when it was last described, if that was otherwise. Changes of that
 *     shape, and of any in between, may be still to come.
 * @param since the copy was made from what the server had after this position; null up to format 4
 * @param byLeaf true if each row's key says which partition it is in, so that one can be copied or deleted alone
 */
public record Followed(
        Layout.Table published,
        TableDef table,
        Layout.@Nullable Table earlier,
        @Nullable Long since,
        @Nullable Boolean byLeaf) {
    public Followed(Layout.Table published, TableDef table, Layout.@Nullable Table earlier) {
        this(published, table, earlier, null, null);
    }

    public long id() {
        return table.id();
    }

    /** The names of the columns that are copied. */
    public List<String> columnNames() {
        return table.visibleColumns().stream().map(ColumnDef::name).toList();
    }

    public Upstream upstream() {
        return Check.notNull(table.upstream(), "the table's upstream");
    }

    public Followed with(Upstream other) {
        return new Followed(published, table.with(other), earlier, since, byLeaf);
    }

    /** The table, for a copy that starts from nothing. */
    public Followed copiedAfter(long position) {
        return new Followed(published, table, earlier, position, published.namesItsLeaves());
    }

    /** The table, with the rows that it had under an earlier description. */
    public Followed continuing(Followed before) {
        return new Followed(published, table, earlier, before.since, before.byLeaf);
    }

    /** Whether the copy has to follow the commit whose record begins here. */
    public boolean takes(long committed) {
        return since == null || committed >= since;
    }

    public boolean isByLeaf() {
        return Boolean.TRUE.equals(byLeaf);
    }

    /** The columns that tell apart the rows of a leaf, or of a relation under whose name changes come. */
    public List<String> keyOf(long oid) {
        return published.leaf(oid).filter(_ -> isByLeaf()).map(this::keyOf).orElse(published.key());
    }

    /** For the rows of such a relation, whose fields have these names. */
    public EditEncoder encoderFor(long oid, List<String> fields) {
        List<String> key = keyOf(oid);
        return new EditEncoder(table, fields, isByLeaf() ? Keys.tag(oid, key.isEmpty()) : Keys.WHOLE, key);
    }

    public List<Part> parts() {
        return isByLeaf()
                ? published.leaves().stream().map(this::partOf).toList()
                : List.of(new Part(
                        Keys.WHOLE,
                        0,
                        published.key().isEmpty(),
                        published.leaves().stream().map(Followed::segmentOf).toList()));
    }

    /** A partition's TRUNCATE may not be sent, so any new file has it copied. */
    private Part partOf(Layout.Leaf leaf) {
        List<Integer> key = keyOf(leaf).stream()
                .map(name -> published.column(name).orElseThrow().number())
                .toList();
        String content = leaf.stamp() + " " + leaf.storage().file() + " " + key;
        return new Part(
                Keys.tag(leaf.oid(), key.isEmpty()),
                Hashing.hash(content.getBytes(UTF_8)),
                key.isEmpty(),
                List.of(segmentOf(leaf)));
    }

    private List<String> keyOf(Layout.Leaf leaf) {
        return leaf.ownKey() == null ? published.key() : leaf.ownKey();
    }

    /** A whole table notices a key that is taken twice. A copy can't, so it starts again under another index. */
    private static Part.Segment segmentOf(Layout.Leaf leaf) {
        long file = leaf.storage().file();
        return new Part.Segment(leaf.oid(), leaf.keyIndex() == null ? file : Hashing.combine(file, leaf.keyIndex()));
    }
}
