package io.freshet.connect.api;

import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * An upstream's tables, as Freshet defines them. It never changes. A table keeps its id only if the connector can prove that the
 * stream accounts for its rows, apart from those of parts whose {@link Part#content} has changed.
 */
public interface Description {
    /** Lower ids are kept for what is built in. */
    long LEAST_ID = 1L << 62;

    /** An id for a table or a view. */
    static long newId(RandomGenerator random) {
        return random.nextLong(LEAST_ID, Long.MAX_VALUE);
    }

    /** Rises whenever the definitions change. */
    long revision();

    /** One that has a new id is {@link Upstream#COPYING}. */
    List<TableDef> definitions();

    /** Each table's, by its id. */
    Map<Long, List<Part>> parts();

    /** The identities of tables and columns that no present one is known to have, or known not to. */
    Set<Long> lostIdentities();

    /** The next revision, in which capture has changed from when some tables can be read. */
    Description redefining(Map<Long, Upstream> tables);

    byte[] encode();
}
