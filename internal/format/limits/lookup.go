package limits

// MaxLookupBytes limits the outcomes and audits that a look-up of several IDs loads and returns.
const MaxLookupBytes = 32 << 20
