package io.freshet.checker.trial;

import io.freshet.checker.fault.Fault;
import io.freshet.checker.fault.Limits;
import io.freshet.checker.fault.Stage;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletionException;

/** Every trial, by name. */
public final class Trials {
    /** Plays its part, and checks what it was told. */
    private interface Trial {
        void play(Scene scene) throws IOException;
    }

    private Trials() {}

    public static SequencedMap<String, Fault> all() {
        SequencedMap<String, Trial> trials = new LinkedHashMap<>();
        trials.put("transactions/read-then-write", Transactions::readThenWrite);
        trials.put("transactions/change-nothing", Transactions::changeNothing);
        trials.put("transactions/replays", Transactions::replays);
        trials.put("transactions/upserts-from-views", ViewWrites::upserts);
        trials.put("transactions/serials", Serials::play);
        trials.put("migrations/copy-and-drop", Migrations::copyAndDrop);
        trials.put("migrations/savepoints", Migrations::savepoints);
        trials.put("migrations/paused-gateway", Migrations::pastPausedGateway);
        trials.put("migrations/cut-off-gateway", Migrations::pastCutOffGateway);
        trials.put("migrations/storm", Migrations::inStorm);
        trials.put("migrations/replace-and-record", ViewWrites::replaceAndRecord);
        trials.put("names/swaps", Names::swaps);
        trials.put("names/resumptions", Names::resumptions);
        trials.put("logins/revocations", Revocations::play);
        trials.put("logins/while-down", Logins::whileDown);
        trials.put("logins/before-kill", Logins::justBeforeKill);
        trials.put("impatience/hang-up", Impatience::hangUp);
        trials.put("impatience/behind-a-proxy", Impatience::hangUpBehindProxy);
        trials.put("impatience/fetch-timeout", Impatience::fetchTimeout);
        trials.put("spills/table", Spills::table);
        trials.put("spills/view-copy", Spills::viewCopy);
        trials.put("spills/view-cursor", Spills::viewCursor);
        trials.put("disks/old-store", Disks::storeFromBeforeRestore);
        trials.put("disks/rot", Disks::rot);
        for (String role : List.of("source", "store", "controller")) {
            trials.put("disks/two-" + role, scene -> Disks.twoBad(scene, role));
        }
        trials.put("disks/stranger", Strangers::underLoad);
        trials.put("disks/stranger-ahead", Strangers::ahead);
        trials.put("probes/views", Probes::views);
        trials.put("probes/indexes", Probes::indexes);
        trials.put("probes/refusals", Probes::refusals);
        trials.put("probes/guards", Guards::play);
        trials.put("probes/network", Network::play);
        trials.put("postgres/savepoints", UpstreamChanges::savepoints);
        trials.put("postgres/renamings", UpstreamChanges::renamings);
        trials.put("postgres/migrations", UpstreamChanges::migrations);
        trials.put("postgres/crashes", UpstreamFaults::crashes);
        trials.put("postgres/two-standbys", UpstreamFaults::twoStandbys);
        trials.put("postgres/two-promotions", UpstreamFaults::twoPromotions);
        trials.put("postgres/erased", UpstreamFaults::erased);
        trials.put("postgres/capture-disks", UpstreamFaults::captureDisks);
        trials.put("postgres/shared-target", SharedTarget::play);
        SequencedMap<String, Fault> faults = new LinkedHashMap<>();
        trials.forEach((name, trial) -> faults.put(name, stage -> play(trial, stage)));
        return faults;
    }

    /** A trial's faults may overlap, so it is held to no time limit but that the cluster comes back. */
    private static Fault.Aftermath play(Trial trial, Stage stage) throws IOException {
        try (Scene scene = new Scene(stage)) {
            Scene.require(
                    !stage.setting().hasLumen() && !stage.setting().isByClock(), "it needs --scale 0, and one machine");
            trial.play(scene);
        } catch (Unreached e) {
            stage.notDealt(String.valueOf(e.getMessage()));
        } catch (CompletionException e) {
            if (!(e.getCause() instanceof Unreached unreached)) {
                throw e;
            }
            stage.notDealt(String.valueOf(unreached.getMessage()));
        }
        return new Fault.Aftermath(Limits.NONE, () -> {});
    }
}
