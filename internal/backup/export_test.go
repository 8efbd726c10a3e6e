package backup

var Unpack = unpack
