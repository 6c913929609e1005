//! A table by member, in which a look-up costs the same in a pool of any size. Every request makes several.

use std::ops::Index;

use crate::MemberId;

/// Members are numbered in order, so it has few gaps.
pub(crate) struct ByMember<T>(Vec<Option<T>>);

impl<T> Default for ByMember<T> {
    fn default() -> Self {
        ByMember(Vec::new())
    }
}

impl<T> ByMember<T> {
    #[inline]
    pub fn get(&self, member: &MemberId) -> Option<&T> {
        self.0.get(usize::from(member.0))?.as_ref()
    }

    pub fn get_or_insert_with(&mut self, member: MemberId, make: impl FnOnce() -> T) -> &T {
        self.0.resize_with(self.0.len().max(usize::from(member.0) + 1), || None);
        self.0[usize::from(member.0)].get_or_insert_with(make)
    }

    /// In order, like the next.
    pub fn iter(&self) -> impl Iterator<Item = (MemberId, &T)> + Clone {
        self.0.iter().zip(0..).filter_map(|(value, number)| Some((MemberId(number), value.as_ref()?)))
    }

    pub fn values(&self) -> impl Iterator<Item = &T> + Clone {
        self.0.iter().flatten()
    }
}

impl<T> Index<&MemberId> for ByMember<T> {
    type Output = T;

    fn index(&self, member: &MemberId) -> &T {
        self.get(member).expect("the member is known")
    }
}

impl<T> FromIterator<(MemberId, T)> for ByMember<T> {
    fn from_iter<Pairs: IntoIterator<Item = (MemberId, T)>>(pairs: Pairs) -> Self {
        let mut table = ByMember::default();
        pairs.into_iter().for_each(|(member, value)| _ = table.get_or_insert_with(member, || value));
        table
    }
}
