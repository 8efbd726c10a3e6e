# The SDK's `pay` paid on every repeat if `save` returned text

**Found by** a model that tested the clients.

**How it showed.** `save` returned the stored transfer as JSON text. Three runs paid three times.

**Cause.** A value with no `signature` was ignored, since the first release let `save` return anything.

**Fix.** `pay` throws if the value holds another transfer, as text, bytes or a row. It does not send that one, since it cannot know which payment it is for.

**Test.** "pay sends nothing new if save returns another transfer as text, or in a row".

**Cost.** The slip shows only at the first repeat. A transfer in an encoding of the caller's own, such as base64, is not recognized.
