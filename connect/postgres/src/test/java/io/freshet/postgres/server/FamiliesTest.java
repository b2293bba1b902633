package io.freshet.postgres.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.postgres.server.CatalogRows.Header;
import io.freshet.postgres.server.CatalogRows.Node;
import java.util.List;
import org.junit.jupiter.api.Test;

/** PostgreSQL 16 and 17 allow an unlogged partitioned table, whose partitions are logged or not by themselves. */
class FamiliesTest {
    private static final Node PARENT = new Node(1, "p", false, false, "parent", List.of(), null, null, null);
    private static final Node LOGGED = partition(2, true);
    private static final Node UNLOGGED = partition(3, false);

    @Test
    void theChangesOfAnUnloggedParentComeUnderItsName() {
        Families families = ofAllTables(true, PARENT, LOGGED);
        assertThat(families.tables()).containsExactly(PARENT);
        assertThat(families.senderOf(LOGGED)).isEqualTo(PARENT);
        assertThat(ofAllTables(false, PARENT, LOGGED).senderOf(LOGGED)).isEqualTo(LOGGED);
    }

    @Test
    void partitionsThatShareItsNameAreNeverTablesOfTheirOwn() {
        assertThat(ofAllTables(true, PARENT, LOGGED, UNLOGGED).tables()).containsExactly(PARENT);
        assertThat(ofAllTables(false, PARENT, LOGGED, UNLOGGED).tables()).containsExactly(LOGGED);
        assertThat(ofAllTables(true, PARENT, UNLOGGED).tables()).isEmpty();
    }

    private static Families ofAllTables(boolean viaRoot, Node... nodes) {
        return new Families(new Header(1, "", true, true, viaRoot, false, 17, "freshet"), List.of(nodes));
    }

    private static Node partition(long oid, boolean logged) {
        return new Node(oid, "r", logged, true, "part" + oid, List.of(PARENT.oid()), "1", null, null);
    }
}
