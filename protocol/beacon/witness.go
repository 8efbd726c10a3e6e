package beacon

// HostsAskedPerSlot is how many more hosts a node asks for the time in each slot, while it looks for witnesses (rule 16, "Clocks").
const HostsAskedPerSlot = 32
