package io.freshet.source.client;

import io.freshet.core.KeyRange;
import io.freshet.runtime.Env;
import io.freshet.runtime.ForwardingEnv;
import io.freshet.source.Narrowing;
import io.freshet.source.Selection;
import io.freshet.source.SourceReader;
import io.freshet.source.wire.ReadProtocol;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a source from its replicas. A capture node has many, which are told apart by their sources' names. */
public final class ReplicaReader implements SourceReader {
    private final Env env;
    private final StreamGates gates;

    /** @param idleLinks how many it may keep open that no stream is using */
    public ReplicaReader(Env env, String source, int idleLinks) {
        this.env = reaching(env, source);
        this.gates = new StreamGates(this.env, source, idleLinks);
    }

    /** The same loop, whose links go to this source's replicas. */
    static Env reaching(Env env, String source) {
        return env.config().isBuiltIn(source) ? env : ForwardingEnv.withInstances(env, _ -> source);
    }

    @Override
    public RowStream open(Selection selection, @Nullable Narrowing narrowing) {
        return new ReplicaStream(env, gates, new ReadProtocol.Select(selection, narrowing));
    }

    @Override
    public Stream log(long after, long upto, Sink<List<LoggedChange>> sink) {
        ReplicaStream stream =
                new ReplicaStream(env, gates, new ReadProtocol.Select(new Selection(List.of(), KeyRange.ALL)));
        stream.logThenClose(after, upto, sink);
        return stream;
    }
}
