package network

// ProtocolVersion numbers the rules by which blocks are valid. There has been only one set so far.
const ProtocolVersion = 1
