# A lost gateway keeps every advisory lock from being taken (open)

**Found by** a model reading the manual, which states it. `promise/lost-gateway-keeps-every-advisory-lock-from-being-taken` shows it.

**Cause.** Only a lock's own gateway knows of it, and no timeout may take it away. So a gateway that doesn't answer may hold any lock.

**Tried.** A gateway whose port refuses connections was taken to hold nothing, as [revocations do](cut-off-gateway-honours-a-right-that-is-gone.md). The script then got its lock beside a dead gateway, and still `57P03` beside a paused one.
By reading, a firewall that rejects packets between two live gateways gives the same refusal, and both would grant one lock. That is promised not to happen, whichever gateways are cut off. So it was undone.

**Not built.** Keep each lock in the controller's log. A lost gateway would then block only the keys that it had. But each lock and release would be a commit there, and none could be taken without the controller.
