package io.freshet.postgres;

import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.CaptureLog;
import io.freshet.connect.api.Connector;
import io.freshet.core.Versions;
import io.freshet.postgres.feed.PostgresLink;
import io.freshet.postgres.probe.FirstReadings;
import io.freshet.postgres.probe.JdbcLine;
import io.freshet.postgres.probe.PostgresProbe;
import io.freshet.postgres.server.PostgresSourceOptions;
import io.freshet.runtime.Env;
import io.freshet.source.SourceProbe;
import java.util.Set;

/** Follows PostgreSQL by logical decoding. */
public final class PostgresConnector implements Connector {
    /** Enough to have the code compiled. Until it is, two readings are too far apart to agree. */
    private static final int REHEARSED_PAIRS = 400;

    private static final int PAGE_BYTES = 8192;
    private static final Set<Long> HEADER_BYTES = Set.of(24L, 40L);

    private final Env node;
    private final FirstReadings firstReadings = new FirstReadings();

    /** @param node the node's own loop, whose configuration unlike a source's knows the cluster's history */
    public PostgresConnector(Env node) {
        this.node = node;
    }

    @Override
    public String kind() {
        return PostgresSourceOptions.KIND;
    }

    @Override
    public int since() {
        return Versions.OF_THIS_BUILD.oldest();
    }

    @Override
    public boolean hasSlots() {
        return true;
    }

    @Override
    public PostgresSources admin() {
        return new PostgresSources(node.config());
    }

    @Override
    public Connector.Link link(Env loop, SourceDef source, Connector.Host host) {
        return new PostgresLink(loop, node.config(), source, host, null);
    }

    @Override
    public Connector.Link relink(Connector.Link last, Env loop, SourceDef source, Connector.Host host) {
        return new PostgresLink(loop, node.config(), source, host, (PostgresLink) last);
    }

    @Override
    public void rehearse(SourceDef source) {
        admin().rehearse(source);
    }

    @Override
    public SourceProbe probe(Env loop, SourceDef source, CaptureLog log) {
        return new PostgresProbe(
                loop,
                source,
                log,
                (server, onOpen, onBroken) -> new JdbcLine(loop, source, server, onOpen, onBroken),
                firstReadings);
    }

    /** Loading the driver, and a first login, take a second on a busy machine. */
    @Override
    public void rehearseProbe(Env loop, SourceDef source) {
        new JdbcLine(loop, source, source.servers().getFirst(), _ -> {}, _ -> {}).rehearseAndClose(REHEARSED_PAIRS);
    }

    /** The position may be the start of the next record, which can lie just behind a page's header, where none ends. */
    @Override
    public long frontierOf(long position) {
        return HEADER_BYTES.contains(position % PAGE_BYTES) ? position - position % PAGE_BYTES : position;
    }
}
